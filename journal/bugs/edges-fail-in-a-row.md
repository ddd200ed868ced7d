# A subscriber's search ended too early, and skipped owed packets

**Found by** fresh seeds of the `failed-edges` family (model-run).

**How it showed.** With edges that fail in a row, mostly just after a blackout, 30 of 1,200 scenarios missed packets beside a healthy edge.

| Cause | Fix |
|---|---|
| The standby that was about to replace a dead source still counted as the standby, so the search ended and cancelled its handshakes | With less than half of the delay left, the search goes on until there is a further edge, and finishes the handshakes that have begun |
| The directory was asked only after a sixth of the delay, whatever the margin | It is asked at once below half of the delay |
| A sender defers the backlog of a peer without margin from the time of the request. After a slow search, that included owed packets | The subscriber names the first slot, counted from the first answer after the outage |

Keeping answered probes for the whole of a late search gained nothing.

**Tests.** The regressions `standby-fails-as-the-source` and `slow-search-after-blackout`, which failed 29 and 22 of 40 seeds and now none, and `LateSearchTest.ASourceAfterAnOutage…`.

**Cost.** A subscriber with less than half of the delay left makes the handshake for its next standby up to half a delay earlier.

**Still open.** Most remaining failures have a round trip of 120 ms at a delay of 1 or 1.5 s, and all but one of 12 or 20 edges fail. [Each failed edge costs a timeout and three round trips](../edge-search.md#what-remains).

`scenarios.expected_failures/all-but-one-edge-fail` shows what remains.
