# An edge hid a fault that its sibling did not share

**Found by** `one-chain-grey` seed 2000098 (model-run).

**How it showed.** One gateway was choked, and one edge had a bad link to the other. Its subscribers missed 528 packets, and never queried the healthy edge.

**Cause.** An edge hides the faults beyond its gateways, because its siblings have the same gateways. It also did so when it knew of a good chain that only its own link ruled out.

**Fix.** It then reports a suspect chain, so its subscribers search once packets are overdue.

**A second case**, seed 1000005: an edge whose own input was choked moved from gateway to gateway. Each new link seemed healthy at first, so it reported no fault until
its margin was gone. An edge that has left two failing links within one delay now reports a fault while the feed is late.

**Tests.** `EdgeSchedulerTest.ReportsAFailingChainIfOnlyItsOwnLinkRulesOutAGoodOne` and `ReportsALateFeedAfterTwoLinksHaveFailedInTurn`.
