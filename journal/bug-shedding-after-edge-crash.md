# Edges shed load after a sibling's crash

**Found by** the simulations of CI.

**How it shows.** `edge-crash-on-busy-edges` suspends about a fifth of the subscriptions in 11 of 120 seeds; 0.2.0 does in 9 of the same seeds.

**Cause.** In those seeds the remaining edges are at their CPU capacity. They then cut their load to 24 to 38% while they catch up, far more than they have to. On a full shared host, six edges cut theirs to 10 to 30% at once.

**Tried.** Limiting the first cut did not lower the rate of failures.

**Not fixed.** `scenarios.expected_failures/edge-crash-at-capacity` shows it.
