# An edge that restarted while the delay was being lowered could not serve its subscribers

**Found by** the independent operator test (model-run).

**Symptom.** After `delay_ms` went from 10000 to 500, edge crashes that either delay tolerates cost up to 6.7 s.

**Cause.** Running nodes slew to a new delay at a fifth of real time. A restarted one began at the new delay, and held only 0.5 s of the feed.
Its subscribers were still 9 s behind, and took the time for a failover that this delay allows.

**Fix.** A relay whose feed has no epoch yet starts at the delay that its upstream relay announces, and slews from there. An ingest takes no delay from a
publisher, which could otherwise choose the memory that every node spends on it.

**Test.** `EpochAnnouncerTest.ARestartedRelayFollowsItsUpstreamToALowerDelay`.

**Cost.** None.
