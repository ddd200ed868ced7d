# A serial search exhausted the margin

**Found by** the simulations of CI, and by fresh seeds of the `one-chain` families (model-run).

**How it showed.** `one-chain-at-limits` missed 43 packets with seed 1000001: a gateway tried a cut-off sibling and an impaired detour in turn, and reached its direct upstream with no margin.

**Cause.** A late feed must not depend on one more guess, and hedges ensure that. But a failover opens the feed on relays that do not have it, and there the invariant did not hold.

| Defect | Fix |
|---|---|
| Without an epoch, the usual margin was 0, so the relay was never late and never hedged | Nine tenths of the delay stand in for it, until the first requested slot has passed |
| Every opening was excused like a joiner's, down to three tenths of the delay | Below 750 ms, only for one round trip of the chain |
| A source that did not answer started no search before its link's timeout | It does after two round trips |
| A move to a guess ended the search before it had begun | The search goes on |
| A tested peer of a source that was down needed proof of supply, although an untested one did not | Neither does |
| Beside a source that was down, no hedge started unless it could meet the oldest slot | It starts |
| An ingest without an offer was not recognised as one, so a second gateway hedged there every few milliseconds and filled the venue's link (`choked-ingest`) | Candidates carry their role |

**Tried, and not kept.** Hedging as soon as a cold relay is late made one choked subscriber open its feed on four gateways: a relay amplification of 1.67 in `collapse`.
Letting subscribers guess like relays failed 7 of 12 seeds of `collapse-review-edges`, against 1. Penalising a source whose heartbeat lags behind another offer's
failed 6 of 30 seeds of `choked-ingest`, against 1, and gained little once it was limited to a heartbeat that has stopped.

**Tests.** `LateSearchTest.*`, and that seed.

**Cost.** In the hardest scenarios, the backbone overhead rose by 2%. [The simulator's page](../lab-rules.md#scenario-families) has the failure rates that remain.

`scenarios.expected_failures/one-narrow-detour-left` shows what remains.
