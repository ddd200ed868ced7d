# An outage of the edges was blamed on the holder if the first gateway paused meanwhile

**Found by** the independent check of the fixes (model-run).

**How it showed.** The leader was stopped for 2 s, and all edges were cut off for 3 s. `report` gave `last_mile`.

**Cause.** Only the leader recorded an edge's silence. It restarts its timeouts after a pause, and no other gateway takes over within 3 s.

**Fix.** Another gateway records a silence that coincides with a subscriber's link fault, if the leader resumed or restarted within 3 s of it.

**Tests.** `AnInterruptionOfAnEdgeDuringAPauseOfTheLeaderExplainsAGap`, `ACutOfTheSecondGatewayExplainsNoGap`.

**Limit.** If that gateway is itself cut off then, a holder's own link fault of those seconds is charged to the network.
