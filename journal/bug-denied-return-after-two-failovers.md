# After two failovers, an idle edge denied the subscription for 8 s

- **Found by:** the independent core test (model-run).
- **How it showed:** a subscriber moved from edge A to B to C, and C crashed. It missed 4 s of the feed, and reported `edge_full` in an empty region.
- **Cause:** the gateway ended the primary claim with the oldest notice, which was B's, because A had since reported its claim as silent.
  The edge then applied the pause meant for copied tickets. With the right order, A would have denied a return in the same way.
- **Fix:** silent claims end first. The pause lasts a lease only if the ended claim is renewed, as a copy's is. Otherwise it ends when that renewal is overdue.
- **Tests:** `ClaimPauses.*`, `ClaimLedgerTest.EndsASilentClaimBeforeOneWithAnOlderNotice`.
- **Cost:** a modified client with a copied ticket can return to an edge after 2.5 s instead of 8 s. The limits on its claims are unchanged.
- **Remaining:** a third failover that returns to the first edge within 3.5 s of leaving it can still be taken for a copy.
