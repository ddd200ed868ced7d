# After quick failovers, an idle edge denied the subscription for 8 s

- **Found by:** the independent core test, and for a third failover by reading (model-run).
- **How it showed:** a subscriber moved from edge A to B to C, and C crashed. It missed 4 s of the feed, and reported `edge_full` in an empty region.
- **Cause:** an edge paused a subscription whose claim a gateway had ended, as a defence against copied tickets. It could not tell a return from a copy's renewal.
- **What failed:** ending silent claims first, and pausing only if the ended claim was renewed. A return within 3.5 s still looked like a renewal.
- **Fix:** a return has a higher [generation](ticket-used-at-two-edges.md), and passes.
- **Tests:** `ClaimFences.*`, `ClaimLedgerTest.EndsASilentClaimBeforeOneWithAnOlderNotice`.
