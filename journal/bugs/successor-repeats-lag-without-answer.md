# A successor repeated its lag if its probes got no answer

**Found by** a unit test, which had recorded it as a limit.

**Symptom.** A successor without a standby that was cut off for 1.2 s at its first input aired 500 payloads again, as `estimated`.

**Cause.** Its wait for the probes' result ended after a third of the delay, also when no ingest had answered.

**Fix.** Without an answer it waits for one delay, at most 3 s. Its input reaches the archives that much later. See [anchor lists](../anchor-lists.md).

**Test.** `UnansweredProbesTest.TheSuccessorWaitsForTheAnswer`. `AfterOneDelayTheJoinIsEstimated` has the expected failure for a longer cut.
