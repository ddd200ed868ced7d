# With a delay of 1 s, a merge missed repairs after an encoder's restart

**Found by** the independent connector test (model-run).

**Symptom.** The encoder restarts with a new SSRC after 0.2 s. Five packets that only the later leg (by 440 ms) has are not recorded. With a delay of 2.5 s, all are.

**Cause.** `SourceSelector` holds the later leg's new source until 500 ms after the old one's last packet, and `RtpMerger` waits for half the delay at most.

**Fix.** A leg that follows a restart names the old source's last packet to the other leg. If the source has stopped within eight packets of it there too, that leg accepts the successor at once.
A successor that overlapped the old source still waits: it may be a second encoder, while the first has lost one leg and is between two frames on the other.

**Test.** `test_a_merge_with_a_short_delay_repairs_a_restarted_stream` and `SourceSelector.FollowsTheOtherLegOnlyIfItsSourceHasEndedOnBoth`.
