# One ticket was guaranteed at two edges, and a gateway's restart revived ended ones

**Found by** the security review (model-run).

**How it showed.** In a test with a modified client, one subscription held 1.9 guaranteed claims on average, outside the budget. After a restart of the
gateway, 20 of 20 collected tickets were honoured in place of 1.

**Cause.** The coordinator could not order two primary claims, so it kept both. Only its memory knew which tickets were void.

**Fix.** The subscriber numbers its claims, and the coordinator demotes every primary claim but the highest to a repair claim. [admission.md](../admission.md)
rejected that because it trusts the client. But a false order only chooses which of the client's own claims remains. What needs a limit is how often it changes
the order, so an edge has a token bucket for each subscription. An honest subscriber whose claim is demoted in error is told so, and raises the generation.

The coordinator names each void ticket to an edge, which repeats it to every gateway that connects in the next five minutes. That also revokes a ticket that was
presented while no gateway ran.

**Tests.** `CopiedTicketTest.*`, `ClaimFences.*`, `ClaimLedgerTest.Demotes…`, `ClaimLedgerTest.RepeatedVoidTicket…`.

**Cost.** One or two bytes in each claim, and up to 8,192 void tickets (330 kB) at an edge. A subscriber that comes to the same edge more than eight times in quick
succession gets only spare capacity there, for up to 2 s.

**Limits.** A copy is guaranteed until the coordinator's answer, at most once in 2 s for each edge. If all gateways and all three edges that keep a void ticket are down
together, nothing tells an ended subscription from one that their outage has interrupted, and the promise to the second wins.

**Replicas.** One edge was not enough: a restart of it and of the coordinator, or a rolling restart, revived the ended tickets. Each ticket now goes to three edges, and a gateway repeats them to an edge that
reconnects (`RestartOfTheGatewayAndTheEdge…`, `ARollingRestartOfAllNodes…`). The replicated delivery records were rejected as the source, because a modified client need not send any. All edges
were rejected too: a region of 329 edges would send each ticket 329 times.
