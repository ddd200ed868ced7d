# After `delay_ms` was lowered, connected SRT receivers got no repairs from the backbone

**Found by** a tester of the clients (model-run).

**Symptom.** After a reload from 10,000 to 1,200 ms, a caller missed 297 of 5,304 packets at 3% loss. One that connected later missed none.

**Cause.** A session computed once how long before its slot a hole is given up, from the delay at its start: 1,050 ms, which left 150 ms.

**Fix.** `ReleaseBuffer` applies the limit of a sixth of the delay, with the feed's current one. A session passes only the part that
depends on its latency. With a constant delay, the result is the same.

**Test.** `ReleaseBufferTest.AnEarlyReleaseLeavesMostOfTheCurrentDelayForRepairs`.

**Cost.** None.
