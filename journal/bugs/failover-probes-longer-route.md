# A failover took a longer route for its own queue

**Found by** `SiteShortageTest.ALongerRouteDoesNotHideALaterSlowEdge` (model-run), which failed with many seeds.

**How it showed.** A site's round trip grew from 10 to 380 ms, and an edge was choked 8 s later. A feed that moved to its standby got under half of its rate at first, took that edge for failing too, and moved again.

**Cause.** The invariant: credit limits only a queue that the link's own media can have caused. Only a probe raised the foreign part of the delay, and an idle link never probes.
Its first media therefore showed 185 ms of its own queue, and the probe withheld the allowance for over two round trips.

**Fix.** On a path without a demand, the delay that has stood for two periods is foreign.

| Seeds of that test with a queue of 3 s | Failed | Missed |
|---|---|---|
| 24 fresh ones, before | 4 | 974 of 5,508,520 |
| After | 0 | 0 |

**Tests.** That one, and `CreditIssuerTest.ARouteThatGrewWhileThePathWasIdleLimitsNoFailover`.

**Cost.** A feed that moves behind a queue which others have kept for two delays gets a larger share than theirs, until that queue drains.
A route that grew less than two to three delays before the failover still causes the probe.
