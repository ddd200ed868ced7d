# The record file of an archive that was down counts as an intact copy

**Found by** the independent check of the fixes (model-run).

**Symptom.** One of two archives was down during a match and for three days after it, and the other's file of that day was damaged. After the first one's return, `report` exited with 0,
with 431 of 1,357 packets, and neither archive had a loss marker.

**Cause.** Only a new disk answers that it has yet to copy a file. Any other undamaged file counts as intact, so the repair removes the damage without a marker.

**Open.** Two remedies were considered, and neither was implemented. If no file with a pending copy counted as intact, a restart during a peer's outage would cause
[false loss markers](bug-damaged-only-copy-counts-as-complete.md). If that applied only after a day of downtime, a long power loss of all nodes would cause them.
A fix has to compare the periods that the two files cover.

**Test.** `AnArchiveThatMissedTheRecordsRepairsNoDamagedFile` (expected failure).
