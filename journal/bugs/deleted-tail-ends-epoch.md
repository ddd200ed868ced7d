# After a deletion, a replay without a cut-off publisher's backlog was `complete`

**Found by** the independent core and operator tests (model-run).

**How it showed.** During a venue's outage, the two seconds around its start were deleted. A replay to 5 s later exited with 0 and 801 of 2,005 packets.

**Cause.** An epoch counted as ended if its last known packet was deleted.

**Fix.** It counts as ended only if all of it is deleted and a later epoch exists. Without that exception, the loss of a publisher's host would
leave a doubt that no `prune` removes.

**Test.** `ReplayCompleteness.DeletingTheLastKnownPacketsDoesNotEndTheirEpoch`.
