# The queue took the room of a subscriber that was changing edges

**Found by** the independent test of the operator's tools, as a lead (model-run): twice, a newcomer was admitted into a full region that nobody had left.
A unit test shows one way to that result. The two runs were not traced, so they may have had another cause.

**Cause.** A failover lowers the old claim and raises the new one in separate messages. If the second is delayed, no edge reports the subscription's load.

**Fix.** An edge says whether a claim was lowered or has ended. The coordinator keeps the share of a lowered one until another edge reports it, for up to 3 s.

**Test.** `Shortage.FailoverWhoseNewClaimIsDelayedGivesTheQueueNothing`.

**Cost.** One byte in each claim notice.
