# A link that had been idle caught up slowly

**Found by** a trace of `failed-edges` seed 2000375 (model-run).

**How it showed.** After a stall, an edge opened a feed with 250 ms of margin. Its gateway had an idle, unlimited link to it, but the margin did not grow for half a second.

**Cause.** The stalled edge answered its probes late, which looked like a queue. The gateway limited the path to what it delivered, which on an idle link is nothing.
The rare probes corrected the delay only slowly, and the limit then grew from 0 in steps.

**Fix.** Until such a path has carried media, one sample without a queue lifts the limit. A queue that lasts keeps it.

**Tests.** `PathTest.AStallOfAnIdlePeerDoesNotLimitTheNextPull` and `AQueueThatLastsLimitsTheNextPull`.
