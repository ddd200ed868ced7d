# A replay waited seconds beyond its last slot

**Found by** the simulator's sweep, with seed 600134.

**How it showed.** While the live path was down, a replay of 2.9 s took 5.6 s at a delay of 4 s.

**Cause.** An archive took the newest timestamp, at the time when it learned of it, for the publisher's clock. Packets from a spool are about 2 s old by then, so each one set that estimate back.

**Fix.** The estimate also uses the epoch's clock in the publisher's offers. Keeping the best earlier estimate instead would serve packets early after a pause of the publisher's machine.

**Test.** `SlotEmbargo.IsNotProlongedByPacketsFromTheSpool`. The scenario of that seed failed with 20 of 60 other seeds before, and with none after.

**Cost.** None.
