# A short outage of the edges is blamed on the holder

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** When both edges lose connectivity for 2.3 s, 6 of 8 gaps are `last_mile`. At 3.5 s all are `network`.

**Cause.** By reading: a cut below `kNodeTimeout` records no event.

**Not fixed.**
