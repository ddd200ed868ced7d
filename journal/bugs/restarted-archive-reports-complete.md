# `report` called totals complete for times that no archive covered

**Found by** the independent check of the fixes (model-run). It is the remainder of [an earlier fix](archive-lacks-records-of-its-outage.md).

| Trigger | `report` on that archive's host |
|---|---|
| An archive restarts while its gateway is down | Exit status 1 before the restart. After it 0, with an availability of 1 instead of 0.71 |
| An archive serves a backup of the same day | Exit status 1 from its second start, a regression |
| Its region is cut off (the independent test of the operator's tools, model-run) | Exit status 0, with 213 of 1,360 packets and a false gap |
| Its region is cut off for over 24 hours | Exit status 0 without the other regions' older records, for good |

**Cause.** Completeness was a flag, guessed from how the archive had started. An archive cannot tell a stopped network from one that runs behind a failed
gateway, so either guess is wrong in one case. Serving a backup wrote `pending-copies`, which changed the next guess. Only the archive's own gateways were watched.

**Fix.** Completeness is a time: the earliest of the regions' last `kRegionActive` records. The report states it, and a backup fails a period that is
explicitly later. So does an archive that lacks most regions. Serving a backup writes nothing, and an archive that loses its gateways stores that. A hole in a region's activity that began over 23 hours ago
starts a copy of the files. Queries also wait for the first scan of the files; before it, every archive counted as complete.

**Tests.** `CoverageTrackerTest`, `FileCopierTest.ABackupOfTheSameDay*`, `TheIsolationOfAnArchive*`,
`test_an_archive_that_restarts_while_its_gateway_is_down_is_complete_only_until_then`.

**Regressions.** The independent check of the fixes (model-run) found two backups that failed a `--to` for which they had all records. One had stopped over 6 s after its gateways; it now fails
only later periods, and those without an end. The other had outlasted one region; it now warns, like a running archive. `tests/e2e/test_record_files.py` has both.

**Without `--to`.** That check also stopped an archive together with its gateway, ran a match elsewhere, and restarted the archive alone. `report` listed no client and exited with 0,
because the archive took itself for a backup. Archives connect to each other without gateways, so one that reaches another now fails a period without an end
(`test_an_archive_that_restarts_while_its_gateway_is_down_fails_the_report`).

**Replaced** by [one rule](../report-completeness.md): the exit status is 0 only if `complete_until` is the period's end. The exceptions for backups and for a minority of
regions are gone, and so is the stored isolation.

**Cost.** A start reads the newest file once more, and one more for each day on which a region has been unreachable.
