# Saving takes up to 6 s if an archive fails during an outage of the live path

**Found by** the simulator's sweep, with seed 2000248.

**How it shows.** Both gateways of the venue's region restart, and 2.4 s later the nearest archive pauses. In 7 of 30 seeds, packets are saved after 5.2 to 5.8 s.

**Cause.** The waits add up: 1.5 s for the live path, a fetch by an archive that then pauses, 0.75 s and a round trip to notice that, and the slow start of a third archive across an ocean.

**Tried.** Offering the third archive what is unsaved after 2.5 s left 1 of 30 seeds late. Without any live path, saving normally takes up to 3.6 s, so every such outage would send a third copy
over the venue's uplink, which is often the cause of the outage. It was not kept. Noticing the pause sooner gains at most 0.4 s.

**Not fixed.** `scenarios.expected_failures/archive-pauses-during-live-outage` is expected to fail.
