# Open: a deletion trusts the timestamps of a spool that no node could check

**Found by** reading; the manual lists it.

**Symptom.** A host records while it reaches no node, with a clock that is minutes behind, and then reboots. `delete --resume` erases that recording if its timestamps lie in an earlier deletion's range.
If its true times lie in the range and its timestamps do not, it is served.

**Why no rule decides it.** The reboot ends the monotonic clock that would relate the spool to the order. A recording at 12:00 with a right clock, and one at 12:05 with a clock that is five minutes behind,
then are the same files, and the archives have received the same messages. A deletion of 12:00 must erase the first and keep the second.

| Option | Problem |
|---|---|
| Erase late packets by their timestamps | The earlier design. It erased later recordings without an operator, see [deletion-holds.md](../deletion-holds.md) |
| Withhold every such spool that may overlap a deletion | Not built. Only the spool's return bounds its true time, so each deletion before that would withhold all of it, also if its clock was right |
| Make `--resume` keep every such spool | Not built. It would keep selected content after each power loss. It does so if the timestamps are over an hour old, or the deletion has no `--from` |

**Tests.** `DeletionClocks.AResumptionKeepsALaterSpoolWhoseClockWasBehindBeforeAReboot` and `DeletionClocks.ARangeAppliesToASpoolWhoseClockWasBehindBeforeAReboot` are expected to fail.
