# What a datagram costs an edge and the load generator

## Problem

`site-surge.toml` takes [3.6 times its limit](where-the-time-goes.md), and the target is 2.5. Edges and the load generator take 73% of it.
**None of the changes below gained measurably, so none was adopted.** The full scenario was not profiled again.

## Method

| Scenario | From | Size | Packets checked per run |
|---|---|---|---|
| Slice | `site-surge.toml` without faults | One region, 12 feeds, 2 edges of 4 workers, 950 subscriptions, 2 load threads, 12 s | 31.3 million |
| Slow feeds | `thousand-nodes.toml` without faults | 4 feeds, 45 edges, 625 subscriptions, 1 load thread, 12 s | 0.29 million |
| Gateways | | 80 feeds of 20 to 35 Mbit/s, two regions with one gateway and one edge each, 200 subscriptions, 12 s | 6.3 million |

The comparisons ran alternately on groups of eight cores of an otherwise idle 32-vCPU Zen 3 guest. None missed a packet.
The profiles and microbenchmarks are from four cores of a Zen 5 guest with a load average of 25 to 70 on eight cores. The same build varied by up to half there.

## Comparisons

In CPU seconds, in the order of the runs.

| Change | Scenario | Role | Before | After |
|---|---|---|---|---|
| [Five changes of the load generator](#the-load-generator) | Slice | Load generator | 10.64 / 9.84 / 9.56 / 10.54 | 10.37 / 10.08 / 9.97 / 10.21 |
| | | Edges, unchanged | 10.07 / 9.86 / 9.60 / 10.24 | 10.20 / 9.88 / 9.84 / 9.96 |
| | Slow feeds | Load generator | 4.32 / 4.31 / 4.74 | 4.50 / 4.31 / 4.39 |
| Link-time optimization of `feedrelay` | Slice | Edges | 10.11 / 10.23 / 10.14 | 9.95 / 9.13 / 9.82 |
| | | Load generator, unchanged | 10.45 / 10.04 / 10.66 | 10.18 / 9.21 / 10.12 |
| | Slow feeds | Edges | 8.36 / 8.34 / 8.72 | 8.10 / 8.31 / 7.99 |
| | | Gateways | 2.30 / 2.31 / 2.43 | 2.35 / 2.25 / 2.30 |
| | | Load generator, unchanged | 4.32 / 4.31 / 4.74 | 4.42 / 4.47 / 4.51 |
| Two workers per edge in place of four | Slice | Edges | 10.11 / 10.23 / 10.14 | 9.02 / 9.21 / 8.75 |
| | | Load generator | 10.45 / 10.04 / 10.66 | 9.70 / 9.75 / 9.66 |
| Three workers per relay in place of one | Gateways | Gateways | 12.64 / 9.42 / 9.52 | 11.92 / 11.12 / 11.57 |

- Link-time optimization gains nothing at the full bitrate, where the unchanged lab moved as much, and about 4% for edges of slow feeds. The program's text shrinks from 13.2 to 7.8 MB.
- The slice's edges take about 620 ns per datagram on eight idle Zen 3 cores, start-up included, against 654 to 710 in the full scenario. So the difference from the 350 to 400 of another guest is probably the processor and the worker count, and not contention.
- **Each worker of an edge sends every feed, at its own tick.** So it keeps its own ring of each, and both ends load each packet from memory once per worker. Half of the workers saves 11% of the edges and 7% of the load generator.
- Three workers cost gateways 18 and 22% more. The first run with one was slow in every role. The cause was not measured; replicas of the feeds, more links and more wake-ups are the candidates.

## The load generator

Of 400 ns per datagram in the slice, with two workers per edge:

| Part | ns |
|---|---|
| The kernel's copy; the comparison | 59; 54 |
| The subscriber's own code, with no function above 6 | 113 |
| The link model, the delay queue and the checker | 62 |
| Cryptography, mostly once per thread and packet | 30 |
| The rest of receiving; sending; `epoll`; sleeping; other | 24; 19; 6; 13; 20 |

With everything in the L2 cache, receiving takes 35 to 48 ns and comparing 19. In a run, the first socket of a source in each round takes 152 ns to receive, and 145 to 151 to compare and queue.
The other sockets, with 61 to 75% of the datagrams, take 92 to 103 and 67 to 81. With slow feeds, no function has more than 3.2%, and nearly all of the hot instructions are first loads.

| Tried | Effect in its own part of the profile, one run each |
|---|---|
| Read the sockets of a source in turns of one GRO batch, so that 192 kB are in use and not 800 | Copy and comparison 149 to 137 ns, switched every 172 ms. The additional calls took it back: 548 to 553 in all |
| A traffic meter for each thread, in place of shared atomic counters | None on two threads. Not timed on 24 |
| Edge-triggered `epoll` | 19 to 11 of 362 µs per subscription and second with slow feeds |
| A delay queue of its own for sends, so that they follow each other | 56 to 52 µs |
| Prefetch the size of the revocation list | 8 to about 3 µs |
| No watchdog in the thread's descriptor table, so that system calls count no reference | None. The cache miss moved from `__fget_files` to `fdget` |
| Prefetch the cached packet two to eight packets ahead (microbenchmark) | 81 to 62 ns from main memory, but 17.5 to 21.7 from the cache |
| Align the receive buffer with the source's pages (microbenchmark) | At most 12 ns, and the sender's alignment changes with each send |

The first five are the changes in the table of comparisons. A keyed hash in place of the comparison would spare the cached packet's misses, but is a weaker check, and was not built.

## An edge

Of 543 ns per datagram in one run of the slice, 259 are system calls. The three of a spliced send:

| Call | In that run, ns | In a loop with warm caches |
|---|---|---|
| `vmsplice` | 17 | 12 |
| `sendmsg`, with the tag list and about four packets | 76 | 34 |
| `splice`, which includes the loopback's delivery | 100 | 88 |

The functions that take and drop page references have 23 ns together. Their contention was not measured on more cores.

| Not built | Gain (estimated) |
|---|---|
| One `vmsplice` per tick | 3 to 6 ns |
| Splice the tag list too, from pages that are never reused | 15 to 20 ns, and about 10 at the receiver. Those pages must still be cleared and filled |
| Reserve one fragment for the copy, and not two | None. About 6% of the sends would exceed 17 fragments, and be repeated as copies |

## What is left

| Step | Gain | Obstacle |
|---|---|---|
| Give the subscribers of a feed as few workers as its load needs | At least the 11 and 7% above | The subscriber selects its worker at random before the handshake. A hash of the feed would confine a popular one to one core, so the edge has to select |
| A GMAC with 256-bit `VPCLMULQDQ` | **`aes_gcm_enc_128_avx_gen4` is 35% of a gateway on Zen 3**, against 9% for the AVX-512 version on Zen 5 | The profile shows no such code path in intel-ipsec-mb 1.3. A later version was not tried |
| Keep a link's streams in order of urgency | `SendStream::open_new_epochs` alone is 3 to 4% of a gateway with 80 feeds | `LinkSender` visits every stream for each batch |

Together they would save about a tenth of the scenario (estimated), where the target needs 30%.
