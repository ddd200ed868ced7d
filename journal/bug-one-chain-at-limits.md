# A serial search exhausts a short delay

**Found by** the simulations of CI.

**How it shows.** `one-chain-at-limits` misses 43 packets with seed 1000001, which passed in 0.2.0 and is in `known_failures.txt`.

**Cause.** A gateway tries a cut-off sibling and then an impaired detour, and reaches the direct upstream with no margin left.

**Not fixed.**
