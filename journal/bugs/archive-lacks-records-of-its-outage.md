# An archive reported as complete without the records of its own outage

**Found by** the independent check of the fixes, and the independent test of the operator's tools (both model-run).

| Trigger | `report` exited with 0, and showed |
|---|---|
| The archive was down earlier that day, and the gateways restarted while the other one was down | Availability 1 instead of 0.75 |
| Its region's gateway is down | 549 of 2,043 packets |
| That lasted over 24 hours | No gap, and 2,713 s of false `unreported`, for good |
| It stopped just after midnight, and returned two days later | 1,819 of 3,973 packets |

**Cause.** An archive assumed that it lacked records only if it started without a file of the current day, and only from its newest file on.

**Fix.** It lacks records of any time in which it did not copy from a gateway. Each start, and each minute without a gateway, begins a copy from all other
archives, from the day before on. After 6 s without a gateway its answers about that time are marked as incomplete. Periods that end before those days are not affected.

**Tests.** `FileCopierTest.AnArchiveThatWasDown*`, `AnArchiveGetsTheRecordsThatWereOpen*`, `ARunningArchiveGets*`, `test_an_archive_that_reaches_no_gateway_fails_the_report_of_that_time`.

**Cost.** A restarted archive is unhealthy until it has copied up to two days' files, at 36 kB per round trip. While another archive is down, its reports of those days fail.

**Limits.** Two cases remained, and have [their own fix](restarted-archive-reports-complete.md).
