# A restarted gateway recorded false outages of 40 s

**Found by** the independent check of the fixes (model-run). It was a regression of [the fix for added gateways](bug-added-gateway-records-false-outages.md).

**How it showed.** Both gateways of a region crashed and restarted 3 s before their link worked, while one node of the region stayed down.
Edges that then restarted in 0.8 s were recorded as unreachable for 40 s, and a holder's own outage was billed to the network.

**Cause.** The gateway heard nobody after its start, so it waited for 30 s as a newly added one, although no other gateway was leading.
An edge that starts while its region has no leader counts as down since the last leader's end.

**Fix.** The wait ends once the gateway has copied a ledger that has no `kRegionActive` record of another gateway of its region from the last 5 s.
If only other regions answer, those are the 5 s before the end of its isolation, because they do not send it its region's later records.

**Tests.** `RestartedGatewayTest`. `AddedGatewayTest` is unchanged.

**Limits.** A gateway that restarts while it is cut off still waits if no other gateway or archive answers at all (`LeadsIfNoOtherGatewayOrArchiveAnswers`, expected to fail). It also waits if only other regions
answer, and another gateway led within those 5 s. An added gateway leads early if its clock is over 3 s ahead of the leader's.
