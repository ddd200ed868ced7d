# The release lead did not follow an SRT receiver's latency

**Found by** a model-run tester.

**Symptom.** With `latency=2000`, a cut of 1.6 s lost 0.4 s. With a delay of 15 s, 18 of 21 joins missed packets in their first second.

**Cause.** The lead was capped at half of the delay, even for packets that the edge had. And the first slot was 1.4 s ahead whatever the lead, so its holes were given up at once.

**Fix.** Only the wait for a hole depends on half of the delay. The first slot is at least one lead ahead.

**Test.** `test_srt_differential.py`, `test_timestamp_0_is_the_time_of_the_acceptance_and_no_payload_precedes_it`.

**Cost.** At a delay of 15 s, the first slot is 4.65 s after the admission, as one latency is with libsrt.
