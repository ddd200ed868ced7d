# Batch size against burstiness

## Problem

A send costs an edge about as much as 20 more packets in it, so batches should be large. A batch leaves at line rate, and a
last mile with a short queue drops its tail.

## CPU

`bench/density.py --seconds 10 edge-density` on an otherwise idle 32-vCPU AMD EPYC guest, alternately, twice each. The
second pair had the heap on huge pages. Each run checked 60 to 62 million packets and missed none. Handshakes are a
large part of so short a run.

| Packets per batch | Edge CPU seconds | Subscriptions per edge core | Gateway CPU seconds | Load generator CPU seconds |
|---|---|---|---|---|
| 48, one GSO send | 67.3 / 63.6 | 346 / 372 | 8.9 / 7.4 | 92.3 / 86.9 |
| 96, two sends in one call (chosen) | 61.5 / 61.8 | 375 / 381 | 7.7 / 7.5 | 86.0 / 84.7 |

The gain is 2 to 8%. Edges have since gone to [one burst per tick](edge-ticks.md).

## Bursts

Simulated: `edge-density.toml` with 8 subscriptions of two 27.5 Mbit/s feeds for 20 s, and `rate_mbps` and `queue_ms` on
the access links. The cells are missed packets out of 421,137. Once a path shows congestion, its batches are limited
to what it carries in the *burst duration*.

| Last mile | Queue | Batch 16, burst 6 ms | Batch 48, burst 6 ms | Batch 96, burst 6 ms | Batch 96, burst 2 ms | Batch 96, burst 1 ms (chosen) |
|---|---|---|---|---|---|---|
| 37 Mbit/s | 1 ms | 245,731 | 268,236 | 269,849 | 69,659 | 11 |
| 37 Mbit/s | 2 ms | 138,571 | 167,327 | 176,169 | 0 | 0 |
| 50 Mbit/s | 1 ms | 200,447 | 229,883 | 230,578 | 163 | 0 |
| 50 Mbit/s | 2 ms | 52,947 | 85,797 | 90,795 | 0 | 0 |
| 100 Mbit/s | 1 ms | 48,612 | 75,035 | 79,907 | 0 | 0 |

Nothing was missed with queues of 5 and 20 ms, at 100 Mbit/s with 2 ms, or at 1 Gbit/s.

We expected the largest batch to decide the outcome. It hardly matters, because it applies only until the first loss is
reported. The burst duration decides. A path that is limited by its configured capacity keeps 6 ms, so that a late timer
does not waste that capacity; 1 ms applies after losses to a full queue. A first version applied it after queueing delay
too. It failed the regression `choked-gateways`, and would have shrunk the batches of a worker that is short of CPU time.
The last column is from a later commit than the others.

## Small batches on many links

With 450 subscriptions behind last miles of 41 to 64 Mbit/s and queues of 5 to 50 ms, bursts of 1 ms took two edges to 87% of
their cores after the third was killed. A saturated worker then ignored the limit and sent 96 packets at once, which those
queues dropped. The simulator, which has no CPU, passed. One run each on real processes, of 18,128,552 packets:

| Burst after an overflow | On a saturated worker | Missed | Edge CPU seconds |
|---|---|---|---|
| 1 ms | 96 packets | 198,730 | 27 |
| Half the peak queueing delay, 1 to 6 ms (chosen) | At least 16 packets | 0 | 17 |

Jitter looks like a queue, so heavy loss that lasts 450 ms returns the burst to 1 ms. In simulation, eight families of last miles
with queues from 1 ms, jitter up to 15 ms and an edge failure passed 12 seeds each, before and after.
