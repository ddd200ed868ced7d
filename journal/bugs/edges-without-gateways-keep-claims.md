# Edges without gateways kept subscriptions that they could not serve

**Found by** the independent test of admission (model-run).

**How it showed.** Two of three full edges were cut off from the gateways. Six of ten subscribers, one of priority 9 among them, missed 523 to 2,311 packets in 20 s, with no `suspended` event.

**Cause.** Such an edge grants every claim, because it cannot tell its own cut from an outage of all gateways. The remaining edge denied the repair claims by which subscribers tried it,
and ranks only primary claims. Those that did get there were above its target, and were moved back to the isolated edges, which had room.

**Fix.** The subscriber, which hears both, counts a grant without a gateway as a denial while it knows a full edge that has one. For its primary claim, it does so only once its packets are running out.
The rule needs a full edge, because the failover works otherwise, and a standby's last reply can be 5 s older than an outage of all gateways.

**Tried.** With the rule for all claims only once the packets run out, priority 9 was moved back again and again, and missed 241 and 902 packets.

**Test.** `IsolatedEdges.*`. On real processes, in one run, exactly the four lowest ranks were suspended, and the others missed at most 9 packets from 8 s after the cut.

**Cost.** None was measured. Subscribers of 0.3.0 do not have the rule.

**Still open.** The subscriber learns of the cut from the reply to its next claim. In that run, one of priority 9 had gaps for 1.4 s.
