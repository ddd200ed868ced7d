# A request that could never fit kept lower priorities out

**Found by** the independent core test (model-run).

**How it showed.** Holders of priority 1 retried a feed of 30 Mbit/s at edges of 25. A request of priority 0 for 0.5 Mbit/s got `higher_priority_waiting` for 50 s, in an empty region.

**Cause.** Every queued request kept the lower priorities waiting.

**Fix.** A request that exceeds the whole budget, or every edge, is refused at once and not queued.

**Test.** `QueueOrder.ARequestThatCanNeverFitBlocksNoLowerPriority`.

**Cost.** If edges are added, such a request is accepted at its next attempt, up to 6 s later.
