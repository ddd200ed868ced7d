# A crash just before a pause of the encoder lost packets that the standby held

**Found by** the independent network check (model-run), as a regression of `cffa032`.

**Symptom.** The encoder paused 0.1 s after the active publisher's SIGKILL. Subscribers missed 10 to 14 packets. After a pause of 3 s, 8 were not recorded either.

**Cause.** The standby took the pause for a fault on its own side, and deferred the takeover beyond the packets' slots and the length of its history.

**Fix.** A gateway's reports rule out a partition. With them, the wait ends after two timeouts of silence. Without them, a standby with the same stream records after one delay.

**Test.** `EncoderPauseTest`.

**Cost.** If the standby's input fails just when the active publisher is cut off for over two timeouts, the standby takes over, and that dropout does not air.

A replay has that dropout: `test_a_replay_fills_the_dropout_of_a_standby_that_took_over_from_a_frozen_publisher`.
