# `--follow` was complete although it had discarded packets

**Found by** a model-run tester.

**Symptom.** An SRT decoder that restarted lacked 655 of 2,000 packets, and the status was 0.

**Cause.** The output did not count what it skipped to keep its time.

**Fix.** It counts them, as without `--follow`.

**Test.** `test_a_follower_without_a_decoder_is_incomplete`.

**Cost.** None.
