# Two coordinators gave away the failure reserve

**Found by** the project's own review; it was a known limit.

**How it showed.** With two of four edges cut off from the first gateway, a burst admitted 25 to 32 subscriptions where the budget was 24. With one of ten cut off, 79 were
admitted in place of 72, without any race: that gateway still heard 90% of the edges, stayed their coordinator, and did not count the tenth edge's load.

**Cause.** One gateway decided each request, and it was not the same one for all edges.

**Fix.** Every gateway gets the requests. An edge admits once its coordinator has granted the share, and the other qualified gateways have not objected. A gateway objects only
while it coordinates some edge, so a region that agrees has one decider as before. It counts the requests that it has let pass, so a gateway that two edges share orders theirs.

**Tests.** `Coordinators.*`.

**Cost.** A join waits for the slowest responsive gateway, 100 ms at most. Reports to the other gateways carry the requests too.

**Limits.** Gateways that share no edge cannot tell a partition from the failure of the other edges. After a failure they must admit into the reserve.

**The subscription limit** had the same fault (found by the independent test of the clients, model-run). A coordinator that heard nine of ten edges did not count a
holder's subscription at the tenth. The vote now covers the limit, and an edge accepts the audit of a limit from the coordinator of any edge. Tests:
`SubscriptionLimit.HoldsWhileTheCoordinatorDoesNotHearTheHoldersEdge`, `…WhoseCoordinatorDoesNotHearTheSuccessor`. If no gateway hears both edges, nobody can count both.
