# A full edge denied ticket holders whatever their rank, and without an event

- **Found by:** the independent admission test (model-run).
- **How it showed:** after two of three edges had failed, subscriptions of priority 9 got nothing while newer ones of priority 0 were served. After a
  12 s cut of a site, queued newcomers had taken its room for good, or had used up the reserve, so that the next edge crash stranded older subscribers.
  Their only event was `signal_lost`.
- **Cause:** at 85% of its uplink an edge answered `edge_full` to whoever came last. The subscriber took only two denials for a suspension, and kept
  the first reason.
- **Fix:** a claim displaces silent claims and then lower ranks. A subscription that does not fit waits at one edge, counts in the region's load, has its
  ticket renewed, and is told which edges have room or serve lower ranks. Every lasting denial of the primary claim is a suspension, and a change of its
  reason is reported.
- **Rejected:** suspending the newest subscriptions as soon as the load exceeds the budget. That is a certain loss in place of a possible one, and admitted
  load is no reason to suspend. Displacement gives the higher ranks the same reserve. It also covers two coordinators that both give away the last
  capacity, which only a quorum of gateways could prevent, at the price of no admission while half of them are down.
- **Tests:** `Shortage.*` and the seeded `FullRegionTest` in `tests/admission`; `SuspensionTest.ReportsAChangeOfTheReasonOnceItHasLasted`.
- **Cost:** a failover to a full edge can make another subscriber fail over too. One new message.
