# An idle edge never dialled its gateways again

**Found by** the independent test of the operator's tools (model-run). Release 0.2.0 has it too.

**How it showed.** Edges that started 15 s before their gateways stayed `unreachable`, and their region served nobody. So did edges that were upgraded before their gateways, and idle ones after all gateways had been down for 140 s.

**Cause.** A dialer has no deadline while its dial is pending, and told its owner nothing when that dial failed. Gateways, publishers and edges with feeds poll it periodically. An idle edge does not.

**Fix.** A failed dial schedules the relay's review.

**Test.** `RelayTest.AnIdleEdgeConnectsToAGatewayThatStartsAfterItsDialHasTimedOut`.

**Cost.** None.
