# A deletion while all clocks were ahead erased later recordings

**Found by** reading, as the rest of [bug-deletion-time-from-wrong-clock.md](deletion-time-from-wrong-clock.md).

**Symptom.** Archives and operator were 300 s ahead during `delete --all`, and were then corrected. On real processes, all 300 packets of the next recording were erased.

**Cause.** A reading from before a clock's step was added to a lead from after it.

**Fix.** Each archive measures its steps against the monotonic clock, also across a restart, and moves its own readings by them. No reading may lie in its future. Corrections
are stored and passed on, because an archive that is rebuilt later applies the order again. They are not signed, so they can only make a deletion end earlier.

| Rejected | Why |
|---|---|
| A clock for deletions that never steps back | An archive that loses its disk steps it back after all |
| Corrections that only decrease | One boot with a slow clock would void that archive's readings for good |
| One step for the whole order | The correction of a single archive would spare selected packets on all |

The independent check of this fix (model-run) found two ways in which it spared selected packets. The stored offset referred to the process's filtered clock, so a restart after a slew looked like a step.
And a rebooted publisher gave no lead over the corrected clock, so the step counted twice. The archive now computes that lead itself, unless it has restarted since the last offer too.

**Tests.** `DeletionWithClocksAhead.*`, `DeletionClocks.ATemporaryStepBackOfTheArchivesDoesNotSpareASpool`.

**Cost.** Manifest version 6, and one write of it per step of over 100 ms. Two reboots, with a slow clock in between, leave an archive's readings too early, which can spare packets of a spool.

**No fix is possible** for a spool that is recorded between the command and a reboot that corrects the archives. All disks are then the same as if the clocks had been right, and the command had come just before the reboot.

**Replaced** by [deletion-holds.md](../deletion-holds.md). The corrections are deleted. Such a spool is withheld, and `--release` serves it (`ErasesNoLaterSpoolIfTheClocksAreCorrectedDuringAReboot`).
