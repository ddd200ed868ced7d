# Replacing an edge's key, or one fast clock, voided the tickets of running subscriptions

- **Found by:** the independent admission and operator tests (model-run).
- **How it showed:** the next failover was treated as a new request, and missed 1 to 9 s in a full region.
- **Cause:** the ticket was the only proof of admission. A revoked edge's signature cannot be trusted, and the region's clock follows its fastest node.
- **Fix:** an edge asks the coordinator about a ticket that fails, and the coordinator's ledger confirms the subscription and its rank. The serving edge
  replaces a ticket whose issuer is revoked at the next renewal. A verified ticket advances the region's clock, so that ranks survive a restart of all nodes.
- **Tests:** `TicketLoss.*` in `tests/admission/shortage_test.cpp`.
- **Cost:** a round trip within the region for a ticket that fails.
- **A restarted coordinator** knew nothing of a subscription that had no edge at the time, and treated it as a newcomer. Every gateway keeps the ledger, so each vote now carries the admission
  time, and the edge waits for the votes, 100 ms at most. The coordinator's evidence of a void ticket or of a reached limit still wins. The test is `TicketLoss.AnotherGatewayConfirms…`.
- **Remains:** if the ticket fails and all gateways of the region have restarted while the subscription had no edge, nothing proves the admission.
