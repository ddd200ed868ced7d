# Replacing archives lost saved packets if the venue reached only the draining ones

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** A venue saved a backlog while its path to both new archives was closed. They were healthy, so the guide permitted the removal
of both draining archives. That lost 3,072 to 4,096 saved packets in 7 of 7 runs.

**Cause.** A publisher counts two draining copies if it reaches too few other archives. An archive is caught up while it lags by less than 5 s.
No check before the removal can close this window, because the venue goes on saving after it.

**Fix.** If several archives drain and at least one remains, a draining archive acknowledges only packets that are in the inventory of one that remains.

**Test.** `CatchUp.AnArchiveThatRemainsHoldsWhatAVenueSavesThroughDrainingOnes`.

**Cost.** Such a venue's packets are saved later, by the time of one copy between archives. For draining archives that reach no other one, see [bug-draining-archives-save-nothing.md](draining-archives-save-nothing.md).
