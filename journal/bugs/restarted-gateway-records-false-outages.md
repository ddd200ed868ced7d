# A restarted gateway recorded false outages of 40 s

**Found by** the independent check of the fixes (model-run). It was a regression of [the fix for added gateways](added-gateway-records-false-outages.md).

**How it showed.** Both gateways of a region crashed and restarted 3 s before their link worked, while one node of the region stayed down.
Edges that then restarted in 0.8 s were recorded as unreachable for 40 s, and a holder's own outage was billed to the network.

**Cause.** The gateway heard nobody after its start, so it waited for 30 s as a newly added one, although no other gateway was leading.
An edge that starts while its region has no leader counts as down since the last leader's end.

**Fix.** The wait ends once the gateway has copied a ledger that has no `kRegionActive` record of another gateway of its region from the last 5 s.
If only other regions answer, those are the 5 s before the end of its isolation, because they do not send it its region's later records.

**Tests.** `RestartedGatewayTest`. `AddedGatewayTest` is unchanged.

**Without any ledger** it still waited. Its peers know the difference: each heartbeat now has the age of the sender's list of gateways. A node that knew the gateway before its start needed no
reload, so the wait ends at the first such heartbeat (`LeadsIfNoOtherGatewayOrArchiveAnswers`).

**Limit.** An added gateway leads early if its clock is over 3 s ahead of the leader's.
