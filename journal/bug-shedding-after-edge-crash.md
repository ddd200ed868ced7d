# Edges shed load after a sibling's crash

**Found by** the simulations of CI.

**How it shows.** `edge-crash-on-busy-edges` suspends 21.5% of the subscriptions with seed 1000000, which passed in 0.2.0 and is in `known_failures.txt`. Of seeds 2000 to 2047, 3 fail in 0.2.0 and 1 now; in another sample, 8 of 80 fail.

**Cause.** Not traced. The edges cut their load to 24 to 38% while they catch up.

**Not fixed.**
