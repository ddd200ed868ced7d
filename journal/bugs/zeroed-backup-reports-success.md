# `report` exited with 0 on a backup whose end was zeroed

**Found by** the independent check of the fixes (model-run).

**Symptom.** With the second half of the newest file zeroed, `report` had 422 of 1,427 packets.

**Cause.** An earlier fix accepted zeros at the end of a backup's newest file, because a power loss can leave them.

**Fix.** That fix is undone. Zeros over an unsynced write and zeros over stored records are the same bytes. A rewritten file is not in the order of time, so they can hide records of any hour.

**Tests.** `ZerosOverStoredRecordsOfABackupAreAnError`, and `test_a_backup_whose_end_is_zeroed_fails_the_report`, which replaces the test of the earlier fix.

**Cost.** After a power loss that leaves zeros, `report` on a backup prints the right totals and exits with 1.
