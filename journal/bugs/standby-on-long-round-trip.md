# A standby on a satellite link never took over

**Found by** the independent core test (model-run). With a round trip of 560 ms it was ready and healthy, and the feed ended with the active
publisher.

**Cause.** It discarded every reply that took longer than its timeout, which is at most 500 ms.

**Fix.** A reply is judged against the shortest round trip of its connection, and a claim waits for a round trip.

**Test.** `SatelliteTest`.

**Cost.** None.
