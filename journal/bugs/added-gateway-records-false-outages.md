# Adding a gateway recorded a false outage of the venue

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** A gateway was started, and the nodes were reloaded one by one, as the guide says. The report had an unreachable venue for 23 s,
and billed a holder's own outage to the venue.

**Cause.** Nodes ignore a gateway until they reload. The first edge that reloaded ended its isolation. It took the other gateways for down,
became a leader, and recorded every node that had not reloaded as unreachable since its own start.

**Fix.** A gateway that hears nobody after its start does not lead until it has heard all nodes of its region and all regions, or no further one
for 30 s. Meanwhile it sends no heartbeats to the gateways that would yield to it. This does not apply to a region's only gateway, or if the
first node that it hears has just started too.

**Tests.** `AddedGatewayTest`.

**Cost.** A new gateway that precedes the others in `network.toml` counts as unreachable until then. The wait also applied to
[a restarted gateway](restarted-gateway-records-false-outages.md).
