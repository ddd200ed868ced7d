# Edges shed load after a sibling's crash

**Found by** the simulations of CI.

**How it shows.** `edge-crash-on-busy-edges` suspends about a fifth of the subscriptions in 11 of 120 seeds; 0.2.0 does in 9 of the same seeds.

**Cause.** In those seeds the remaining edges are at their CPU capacity. Each failover that opens a feed costs as much there as 16 subscriptions. The edges then cut their load to 24 to 38%,
because they shed by rank: the newest subscriptions share two feeds, and the oldest keep all twelve open. One such edge was still 89% busy with 13 subscriptions.

**Tried.** Limiting the first cut did not lower the rate of failures. Nor did keeping subscribers at a saturated edge until half of their margin is gone (6 or 7 of 60 seeds either way).

**Not fixed.** `scenarios.expected_failures/edge-crash-at-capacity` shows it.
