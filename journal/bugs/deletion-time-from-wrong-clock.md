# An earlier deletion erased later recordings, or spared earlier ones

**Found by** the independent test of the operator's tools (model-run). The first three were regressions of [the scoped deletion](deletion-leaves-backlog.md), and were never released.

An order ends at the time of its command, converted to each epoch's clock. What an archive erases by it is gone, even if it later computes another time.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| One archive was 300 s ahead during `delete --all`, and was then corrected | 1,483 of 2,084 later packets were erased | That archive's reading was used alone while only its lead was known | The lower median of at least two conversions counts. A single one is bounded by the median reading |
| A venue recorded offline after the command, 300 s behind, and its clock was then corrected | The whole spool was erased | The next publisher's clock stood in for the epoch's | The spool stores each epoch's offset from the monotonic clock. After a reboot, only an order with both times applies |
| One archive stayed 120 s ahead | All 596 selected packets of a spool were served | The lead over that archive was added to another one's reading | Leads are kept per archive |
| All archives were 300 s ahead, and were then corrected. Found by reading | All packets of the next 300 s were erased | Nothing contradicted them | `delete` refuses a range that reaches past its own host's clock while theirs are over 10 s ahead. Moving their readings back instead spared a spool if that host was behind, as a later independent test (model-run) showed |

**Tests.** `DeletionClocks.*`.

**Cost.** One more small file in a spool. After a reboot, `delete --all` and `--to` do not reach an epoch that no archive had heard of: keeping it is the error that an operator can repair.
With two archives of which one is wrong, the earlier conversion counts, so selected packets of a spool can be spared.

**Not fixed.** No fix is possible for the reboot, which the same test reported: an earlier spool with a right clock and a later one whose clock was behind are the same files.
`ADeletionOfAllAppliesToASpoolAfterAReboot` is expected to fail. For an operator's host that is as far ahead as the archives, see [bug-deletion-with-all-clocks-ahead.md](deletion-with-all-clocks-ahead.md).

**Replaced** by [deletion-holds.md](../deletion-holds.md). Both spools are now withheld after a reboot, and the operator erases or releases them. The expected failure passes.
