# With a delay of 1 s, a merge misses repairs after an encoder's restart (open)

**Found by** the independent connector test (model-run).

**Symptom.** The encoder restarts with a new SSRC after 0.2 s. Five packets that only the later leg (by 440 ms) has are not recorded. With a delay of 2.5 s, all are.

**Cause** (by reading). `SourceSelector` holds the later leg's new source until 500 ms after the old one's last packet, and `RtpMerger` waits for half the delay at most.

**Fix.** None was attempted. The later leg would have to accept a source as soon as the other leg has.

**Test.** `test_a_merge_with_a_short_delay_repairs_a_restarted_stream`, expected to fail.
