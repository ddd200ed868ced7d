# Totals counted as complete although the only copy of a record file was damaged

**Found by** the independent check of the fixes (model-run).

**Symptom.** One of two archives had a damaged file, and the other got a new disk. That one reported 435 of 1,341 packets with exit status 0. So did the first, from its second report on.

**Cause.** The damage was the only evidence of the loss. A copy skipped it, and a repair removed it whether or not a peer had the records.

**Fix.** An archive stores a loss marker if a repair gets no intact copy, or if it depends on a damaged or marked file. Reports of that day then fail. An intact copy, or the operator, removes the marker.
A file that a new disk has yet to copy is no intact copy.

**Tests.** `FileCopierTest.*Damaged*`, `test_a_damaged_file_without_an_intact_copy_fails_reports_until_the_loss_is_accepted`.

**Cost.** If every copy of a file is damaged, the operator has to remove the markers, also if the copies together had all records.

**Regression.** The next independent check (model-run) restarted an intact archive twice while its peer was down with a damaged file. Any pending copy counted as that of a new disk, so both stored a loss marker.
The file `new-disk` now records that state. Test: `AnArchiveThatRestartedWhileItsPeerWasDownRepairsThatPeersFile`.
