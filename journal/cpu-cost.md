# Where a relay's CPU time goes

## Problem

The target for `edge-density.toml` was 70% of `udp_roofline`. The bare fan-out reaches 95% ([udp-fan-out.md](udp-fan-out.md)),
but the baseline's edges reached 18 to 19%. The changes on this page took them to 21 to 22%, and [ticks](edge-ticks.md)
further. **The target is not met.**

## Result

`bench/density.py edge-density` on an otherwise idle 32-vCPU AMD EPYC guest, alternately. Each run checked about 200
million packets and missed none. The newer side also has the other changes of the same half hour, such as those in
[load-generator.md](load-generator.md).

| Commit | Subscriptions per edge core | Per relay core | Roofline | Load generator CPU seconds |
|---|---|---|---|---|
| Baseline, `f922ff2` | 405 / 430 / 471 | 361 / 389 / 424 | 2,103 / 2,353 / 2,489 | 242 / 225 / 220 |
| With the changes below | 481 / 519 / 529 | 432 / 466 / 476 | 2,345 / 2,357 / 2,458 | 189 / 171 / 169 |

## Changes

| Change | Reason |
|---|---|
| Hash runs of packets with Intel's multi-buffer SHA-256 | 480 to 690 ns a packet in groups of 16, against 1,140 ns with OpenSSL. One packet alone takes over 5 µs, so fewer than seven still use OpenSSL |
| A busy worker sleeps up to 1 ms and then handles all events | A wake-up costs about 10 µs in this guest, more than the report that causes it |
| A subscriber's repairs and progress wait for the feed's next batch | Each took a send of its own |
| Batches of 96 packets | [batch-size.md](batch-size.md) |

`measure_packet_parse` in `bench/micro` copies and hashes a packet in 1,300 to 1,314 ns alone, and in 599 to 602 ns in a
run of 48.

To isolate the first three, each was turned off in turn: 400 subscriptions of 8 feeds, 1% access loss, 7.2 million packets
a run. The machine was at load 48 to 67, so **only the count of reads is outside the noise**.

| Build | Edge CPU seconds | Gateway CPU seconds | Subscribers' socket reads, thousands | Missed |
|---|---|---|---|---|
| All changes | 5.8 / 6.9 / 7.2 | 1.4 / 1.9 / 1.8 | 115 / 115 / 118 | 0 |
| Repairs sent at once | 6.4 / 6.6 / 6.7 | 1.3 / 1.7 / 1.4 | 148 / 150 / 153 | 0 |
| No sleep | 6.8 / 7.0 / 6.6 | 1.4 / 1.8 / 1.4 | 116 / 116 / 119 | 7,350 / 0 / 4,290 |
| OpenSSL only | 6.2 / 6.6 / 6.8 | 1.5 / 2.0 / 2.0 | 115 / 114 / 115 | 0 |

The cause of the misses was not examined. [Later runs](density-gains.md) on an idle guest show the sleep's own gain.

## Copying against zero-copy

`udp_roofline --seconds 1 --read` on the same guest, in turn, in subscriptions per sending core. The receivers copy every
byte.

| Method | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Copy, which leaves room for a tag in each packet (chosen) | 1,775 | 1,319 | 1,239 |
| `sendfile` from a memfd, no tags (`--zero-copy`) | 2,060 | 1,961 | 2,368 |
| The same, with the tags in a second datagram (`--zero-copy --tags`) | 1,416 | 1,507 | 1,271 |

Without tags anyone could inject packets. With them, the second send takes back the gain. Zero-copy would also need a
socket per subscriber, and one lost datagram of tags would void 48 packets. It was not built into the relay.

## What failed

These were tried with 600 to 2,000 subscriptions on a machine at load 20 to 95, where differences below 10% mean little.

| Idea | Result |
|---|---|
| Pin edge workers and load threads, which migrated about every 8 ms | 516 and 507 subscriptions per edge core against 488 |
| An OpenSSL library context per thread, because its locks showed in the handshake's profile | Edge CPU 11.4 and 11.2 s against 11.4 and 11.1 s |
| The multi-buffer library's SSE and AVX2 code | 780 ns a packet in pairs, but no faster than OpenSSL in long runs |

## Remaining cycles before the ticks

One edge with three workers and 1,000 subscriptions sent 50,800 GSO messages a second, of 44 datagrams on average, with
0.89 cores in the kernel and 0.34 in the relay. So the sends are nearly full, and each takes 17 µs in the kernel and 7 µs
in the relay, where the roofline took about 11 µs on that busy machine.

| Part of a profile of that edge | Share |
|---|---|
| Sending: clearing pages and copying into them | 13% |
| Sending: the rest, including the receivers' socket queues and their epoll | 47% |
| The relay: no function above 2%; OpenSSL is 4% and hashing 1% | 36% |
| Receiving and waiting | 4% |

The cost is per send, not per byte, and is spread over code that is cheap in the roofline's loop. That suggests cache and
TLB misses: 130 KB pass through the cache between two peers, and real receivers hold their sockets and pages on other
cores. The guest has no hardware counters to confirm it. Handshakes add about 1 ms each, two per subscription.

`peak-load.toml` needs more than the machine. At 3,000 subscriptions the whole lab already averages 18 cores, of which the
load generator takes nearly as many as the edges. Beyond the limit the edges fell to 76 subscriptions per core. One likely
cause is that a late worker looked like a congested path, which made its batches small. That has since been changed, and
these cases have not been run again.
