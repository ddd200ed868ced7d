# Open: a backlog waits 15 s beside a live path that stays late

**Found by** reading.

**Cause.** `BacklogLimiter` cannot tell a live path that is slowly catching up from one that is late for another reason.

**Tried.** A pause of 4 s passes the test, and adds no miss to the backlog scenarios in 24 seeds each. But after a cut of 10 s on a venue link of 1.2 times the feed, 3 of 24 simulations then missed
4,258 live packets in all, against none with 15 s. It was not kept.

**Test.** `Saving.ABacklogResumesWithinFiveSecondsBesideALivePathThatStaysLate` is expected to fail.

**Related.** On an uplink of 1.6 times a 2 Mbit/s feed, the save lag of a 10 s backlog reached 70 to 113 s in seven simulations. Two copies share what the live feed
and the offers leave, so about 60 s is the estimated minimum.
