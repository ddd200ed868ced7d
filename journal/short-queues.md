# Short queues on narrow backbone paths

## Problem

Four feeds of 27 Mbit/s on one path of 143 Mbit/s, with a 3 ms queue and 1% loss, missed 4, 0 and 164 of 439,632 packets on real
processes. That looked like a timing effect of the host. It was not: the simulator missed 1,041, and up to 75% with a 1 ms queue.

## Causes

1. A path shortened its bursts after an overflow only while its rate was below the configured one. A narrow path is always at its
   configured rate, so it kept a token bucket of 6 ms and batches of 6 ms, and lost 23% of its packets to a 2 ms queue.
2. A link with one path and several feeds sent its progress message right behind a batch, where the full queue dropped it every time.
   The sender got no echo and so saw no overflow. The receiver redialled every 1.2 s, which also reset the path's estimates.

## Options

Thirty simulations of 73,272 packets each: queues of 1, 2, 3, 5 and 7 ms, 143 and 200 Mbit/s, and 0, 4 and 8 ms of jitter.

| Change | Failed | Backbone overhead |
|---|---|---|
| None | 22 | 1.09 to 1.91 |
| Short bursts at the configured rate too, alone | 2 of a similar set of 20, of which 10 failed before | 1.06 to 1.62 |
| Progress before the batch, alone | 12 | 1.09 to 2.06 |
| **Both** | 0 | 1.07 to 1.22 |
| Both, and bursts of a third instead of half of the longest queueing delay | 0 | 1.07 to 1.24 |
| Both, and 1 ms bursts after a lasting loss of 8% instead of 16% | 0 | 1.07 to 1.22, and up to 0.10 less with jitter. Not worth another rule |

With both, the three real runs missed no packet.
`narrow-paths.toml` on real processes missed 0 of 157,351,339 packets in one run, with an overhead of 1.097.
