# Fixed seeds that other standbys have redrawn

Choosing [other standbys](failovers-multiply-copies.md) redraws every simulation with more than two edges. These seeds of CI then met bugs that release 0.3.0 has too. They were in `known_failures.txt` until [this fix](search-on-narrow-paths.md).

| Seed | Trace | Fails of 24 seeds: 0.3.0, now |
|---|---|---|
| `flapping-gateway-on-narrow-paths/1000000` | An edge leaves a gateway that flaps every 300 ms, but the sibling's fetch across the narrow paths takes a second. So the edge and the sibling both return to the flapping gateway, and stay until 376 ms are left. 32 packets are missed. Seed 1000004 of 0.3.0 has the same trace | 1, 1 |
