# A dangling link or a full spool disk prevented start-up

**Found by** the independent storage and operator tests (model-run).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An archive exits with 1 if its directory has a dangling link | One failed `stat` failed the listing | Such entries are ignored | `PosixFileSystemTest.IgnoresDanglingAndCyclicSymbolicLinks` |
| `publish` exits with 2 on a full or read-only spool disk | Every prompt error was bad usage | Errors of the disk raise `spool_full`, and the spool is opened once it works. A wrong path is still bad usage | `test_a_feed_starts_and_is_saved_on_a_full_or_read_only_spool_disk`, `DiskFailure.ASpoolThatCannotBeOpenedAtFirstIsUsedOnceItsDiskWorks` |

**Cost.** None.
