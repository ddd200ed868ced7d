# One fault damped all gateways of a large mesh

**Found by** a simulation of 18 gateways under ordinary faults, as a check of [the fix for collapses](collapse.md). No release had it.

**How it showed.** After a cut of all paths for 0.45 s, a choked gateway cost packets in 6 of 7 seeds. Recovery from a cut of 4 s was late in 4 of 7.

**Cause.** A cut fails every link between the regions at once. That exhausted the budget of `ChurnLimiter`, so no gateway searched for the next two delays.

The independent network test (model-run) then showed the same after a pause of all gateways for 0.31 s, which counted as a shortage for 2.5 s.

**Fix.** Changes count in full only once the node has been late, or most of its links have queued, for three failure timeouts. Otherwise they count at a limited rate, and must go on for more than a delay.

**Tests.** `ChurnLimiterTest.WithoutCongestionOnlyLastingChurnIsDamped`, and the regressions `large-mesh-cut-then-choke`, `large-mesh-pause-then-faults` and `large-mesh-outage`.
