# An edge that only the first gateway had lost excused its holders' own faults

**Found by** the independent clients test (model-run).

**How it shows.** The edges lose their links to the first of two gateways, and deliver through the second. A holder's access cut is then `network`.

**Cause.** Only the leader's own heartbeats decided whether an edge was unreachable, and that event explains every gap at the edge. Nobody
acknowledged that edge's spans either, so those after the sixth were `unreported` until the repair.

**Fix.** The other gateways relay edges' heartbeats. An edge is unreachable only if no gateway hears it. The cut link is a `path_down` event, during
which the gateways that hear the edge acknowledge its reports.

**Test.** `AnEdgeThatOnlyTheLeaderHasLostExplainsNoGap`, `AnEdgeThatDiesAfterTheLeaderHasLostItExplainsAGap`,
`ASiblingAcknowledgesTheSpansOfAnEdgeThatTheLeaderHasLost`.

**Cost.** Four datagrams a second for each edge and pair of gateways.
