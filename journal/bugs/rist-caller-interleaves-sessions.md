# An encrypted RIST caller interleaved old and new packets after a stall

**Found by** the independent client test (model-run).

**Symptom.** After a stop of 6 s, the feed had packets 805, 2006, 806, 2007 and so on, and `lost_packets` was up to ten times the loss.

**Cause.** The encoder had timed the session out, and renewed it with another nonce, which looks like a restart. The draining receiver and the new one
then released the same flow side by side.

**Fix.** Once a receiver has released a packet of a flow, those of earlier receivers are dropped. The step of the sequence number has counted them.

**Test.** `RistTest.AnEncryptedCallerKeepsTheOrderWhenItsSenderRenewsTheSession`.

**Limit.** After stops of 6 and 6.5 s, the count was up to 14 and 116 packets short. Probably the encoder does not number the input that it drops without a session.
Such an outage now [counts as an unknown loss](rist-caller-uncounted-outage.md).
