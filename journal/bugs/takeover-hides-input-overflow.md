# A takeover numbered its packets across an overflow of its input

**Found by** the simulator's seed 600109.

**Symptom.** Both publishers were frozen for 3.4 s, and the standby took over afterwards. 1 s of the feed was neither released nor reported.

**Cause.** An overflow of over 400 ms ended the epoch only at a publisher that was on the air. A standby's history did not record it, so the takeover
gave the packets before and after it consecutive sequence numbers in one epoch.

**Fix.** The history marks such an overflow, and the takeover ends its epoch there.

**Tests.** `StandbyTest.ATakeoverEndsItsEpochAtAnOverflowInTheHistory`, and the regression `takeover-after-input-overflow.toml`.

**Cost.** None. For a second overflow, see [bug-second-input-overflow.md](second-input-overflow.md).
