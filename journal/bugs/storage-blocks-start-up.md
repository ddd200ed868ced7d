# A dangling link or a full spool disk prevented start-up

**Found by** the independent storage and operator tests (model-run).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An archive exits with 1 if its directory has a dangling link | One failed `stat` failed the listing | Such entries are ignored | `PosixFileSystemTest.IgnoresDanglingAndCyclicSymbolicLinks` |
| `publish` exits with 2 on a full or read-only spool disk | Every prompt error was bad usage | Errors of the disk raise `spool_full`, and the spool is opened once it works. A wrong path is still bad usage | `test_a_feed_starts_and_is_saved_on_a_full_or_read_only_spool_disk`, `DiskFailure.ASpoolThatCannotBeOpenedAtFirstIsUsedOnceItsDiskWorks` |
| An archive that restarts during a few seconds of I/O errors exits, and in the simulator, which found it with `archive/1000003`, nothing is saved again | A failed read or sync of the manifest or the directory was as final as an unknown format | It raises `read_failed`, and opens again every second | `DiskFailure.AnArchiveThatStartsDuringIoErrorsOpensItsDiskOnceItWorks` |

**Cost.** An archive with a manifest that stays unreadable now keeps running, with an alarm, instead of exiting with 1.
