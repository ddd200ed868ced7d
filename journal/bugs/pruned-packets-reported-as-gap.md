# Pruned packets were reported as a gap

**Found by** a model-run tester.

**Symptom.** `--follow` exited with 4 for a pruned epoch once the archives had restarted. By reading, so did a plain replay if a `prune` had ended within two recordings.

**Cause.** Both decided by rules of their own whether deleted packets lie between selected ones.

**Fix.** Both ask `ChainSelection`, which decides by the chain's order.

**Test.** `SelectionEnds.AFollowerSkipsAPrunedEpochAfterTheArchivesHaveRestarted`, `DeletionOfCopies.ARetentionThatEndsWithinBothRecordingsIsNoGap`.

**Cost.** None.
