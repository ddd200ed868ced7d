# The record file of an archive that was down counts as an intact copy

**Found by** the independent check of the fixes (model-run).

**Symptom.** One of two archives was down during a match and for three days after it, and the other's file of that day was damaged. After the first one's return, `report` exited with 0,
with 431 of 1,357 packets, and neither archive had a loss marker.

**Cause.** Only a new disk answers that it has yet to copy a file. Any other undamaged file counts as intact, so the repair removes the damage without a marker.

**Rejected.** If no file with a pending copy counted as intact, a restart during a peer's outage would cause
[false loss markers](damaged-only-copy-counts-as-complete.md). If that applied only after a day of downtime, a long power loss of all nodes would cause them.

**Fix.** A copy is intact only if it has every record that is still readable in the damaged file, apart from those of the last two minutes. That needs no new message, and is
stricter than a comparison of periods. A damaged copy that adds old records also withdraws the verdict on earlier copies.

**Limit.** An outage that lies wholly within the damaged bytes leaves nothing to compare. `report` then finds the loss only if a region's activity continues after it.

**Tests.** `AnArchiveThatMissedTheRecordsRepairsNoDamagedFile`, `AStaleCopyCompletesNoNewDisk…`.

**Later.** [Activity files](../unarchived-records.md) remove that limit for each file that was intact at the upgrade and has activity records.
