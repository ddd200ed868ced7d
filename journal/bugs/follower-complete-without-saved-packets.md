# `--follow` was complete without packets that were saved

**Found by** a model-run tester.

**Symptom.** In a partitioned region it missed a whole epoch with status 0. It also passed over a backlog, or a killed publisher's lost tail, without a `gap`.

**Cause.** Only its first listing needed a quorum. It entered an epoch as soon as that was stored, and named what the chain gained behind it only as an alternate.

**Fix.** It lists again at `--to`, with the quorum and the doubts of any replay. It enters an epoch without an exact join only 1.5 s before that is due, and reports what
it has passed as a `gap`. Without a quorum it waits `--timeout` for a hole, and it takes the median of the clocks.

**Test.** `SelectionEnds.AFollowerIsIncompleteIfTheArchivesCannotVouchAtItsEnd`, `SelectionEnds.AFollowerReportsNoGapAfterItsEnd`, `FollowerAfterOutage`.

**Cost.** It ends one listing later, or `--timeout` later without a quorum. It prefetches only 1.5 s across such a join.
