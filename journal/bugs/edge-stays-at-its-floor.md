# Open: after a surge on an overstated uplink, an edge stays at its floor

**Found by** CI, when changes of the wire's timing redrew seed 1 of `optimistic-uplink-fast-surge`. An existing subscriber missed 1 of the existing ones' 243,194 packets.

**Trace.** Twenty seconds after the surge, the edge has shed 20 of 52 subscriptions, and the others still have only 600 ms of margin. It goes on probing its uplink, and its peers then lose 14%.
One packet was still missing when that margin ran out.

It is the known bug of a too high `uplink_mbps`, and no regression. Of seeds 2 to 9, the same two miss packets before and after those changes: 31 and 61, against 38 and 61.

**Test.** `OverloadTest.SurgeOf2SecondsOnAnOverstatedUplinkSparesExistingSubscribers` was half of a passing test, and is now expected to fail, by at most that packet. No fix was tried.
The edge would have to shed until the others have caught up, or not probe at its floor.
