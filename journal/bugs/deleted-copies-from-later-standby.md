# A standby with a later copy brought deleted packets back

**Found by** a model-run tester, on real processes.

**Symptom.** With a standby's copy 15 s later, the active input had a dropout of 1 s, and the operator deleted 2 s just before it. `delete` exited with 0.
A replay then returned every deleted payload as `filled` and `complete`. Release 0.3.0 does that only after a cut of the standby or a takeover, because it records no dropouts.

**Cause.** A hold ended at the time of the command. The standby received and stamped its copies after that, so they counted as published later.

**Fix.** For a standby's recording, which never airs, the wider hold of side ranges no longer ends at the command. `--resume` then erases the copies by their digests.
The warning about a standby also said `is not connected` of a connected one with a later copy, and now names both causes.

**Test.** `DeletionOfLaterCopies.WithholdsWhatAStandbyRecordsAfterTheCommand`.

**Cost.** What a standby records within 30 s of the deleted times is withheld until `--resume`. A deletion without a past `--to` has [its own fix](open-deletion-misses-later-copy.md).
