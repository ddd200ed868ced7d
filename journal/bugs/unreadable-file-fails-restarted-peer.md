# One archive's unreadable record file failed the reports of a restarted peer

**Found by** the independent check of the fixes (model-run). [An earlier fix](record-files-lose-records-silently.md) caused it.

**Symptom.** The intact archive stayed unhealthy after its restart, and `report` exited with 1 although its totals were right.

**Cause.** Every start waited for the last two days' files of each peer, also if the gateways had supplied all records of the downtime.

**Fix.** The source answers that its file is unreadable. The archive skips it if it lacked nothing when it stopped, was down for at most a minute, and each region's leader has continued
the same `kRegionActive` series since. A running archive relies on the gateways for as long.

**Tests.** `ARestartedArchiveWithAllRecordsDoesNotWaitForAnUnreadableFile`, `ADowntimeIsCoveredOnlyIfItIsShortAndEveryLeaderHasOutlastedIt`.

**Limit.** After a longer downtime, or a leader's restart, the unreadable file may have the only copy of some records. The wait is then correct.
