# A standby reported every uplink as dead

**Found by** the independent client test (model-run). With `--interface`, `/health` of a standby was always 503.

**Cause.** Path states came from link reports, which only an ingest that has accepted the publisher sends.

**Fix.** Until then, a path is up while replies arrive on it.

**Test.** `StandbyTest.AStandbyReportsThePathsOnWhichIngestsAnswer`.

**Cost.** None.
