# Three disk faults removed delivery records without an error

**Found by** the independent test of the operator's tools (model-run). Each time, `report` from that archive exited with 0 and wrong totals.

| Trigger | Cause | Fix | Test in `FileCopierTest` |
|---|---|---|---|
| A disk was full over two midnights, and its archive restarted | Its empty files counted as days that need no copy | They do not count | `TheEmptyFilesOfAFullDisk*` |
| A source had read errors while a new disk copied from it | It sent zeros | It logs the error and ends the answer, which is then requested again | `ACopyWaitsWhile*` |
| A sector was zeroed | Damage was skipped like a torn write | It is an error unless the invalid bytes are shorter than their frame. The file is then repaired from all peers | `ADamagedFileIs*` |

**Cost.** A file that is unreadable for good holds up the copies of later ones until an operator removes it. Damage is found only by a read, and that archive's answers
are incomplete until every peer has answered. Records that no peer has are then given up, and only the log says so.

The independent check of the fixes (model-run) found three more cases.

| Case | State | Test |
|---|---|---|
| A backup whose newest file ends with zeros, as after a power loss, failed every report | Fixed: they count as a torn write | `test_only_the_newest_file_of_a_backup_may_end_with_zeros` |
| While a peer cannot read a recent file, a restarted archive fails its reports of that day | Open, and caused by the second fix. Skipping the file would bring back the silent loss. Replace the file with a copy from `dd conv=noerror,sync` | `ARestartedArchiveWithAllRecords*`, expected to fail |
| A new disk copies a damaged file that no other archive has, and calls its totals complete | Open, not attempted. The file format cannot state that records are lost | `ANewDiskIsIncompleteIfTheOnlyCopy*`, expected to fail |

**Still open,** and caused by the fix for trailing zeros: `has_allowed_zeros` also accepts zeros over stored records. With the second half of a backup's newest file zeroed, `report` without `--to`
had 422 of 1,427 packets and exited with 0. Only `complete_until` shows the loss. Not attempted. `ZerosOverStoredRecordsOfABackupAreAnError` is expected to fail.
