# Sharding a relay's input

## Problem

Worker 0 received every feed, and ran routing and admission too. A review computed that 95 to 135 feeds fill it, and a
run with 400 feeds admitted 391 of 1,500 subscriptions. `input_bench` later measured the limit of one worker that does
nothing else: between 200 and 250 feeds on an AMD EPYC guest. One link's sender is a single thread too, so a gateway
could not send a region's feeds to another one either.

## Options

| Option | Verdict |
|---|---|
| Verify packets on any worker, and keep the links on worker 0 | Not built. Insertion, reports and the sender of a link stay serial. A progress message would overtake its media, and look like loss |
| One connection, with the feed's hash in the worker byte of media | Not built. GRO merges whatever one peer sends, so workers would forward copies to each other, and a card's RSS sees one flow |
| A complete relay per worker | Not built. It multiplies link state, admission and telemetry, and a hot feed could use only one core |
| **A shard per 64 feeds, with its own links and UDP port** | Chosen. The media format, the link code and the range scheduler are unchanged, and only probes and handshakes multiply |

The receiver alone decides which shard pulls a feed, so nodes with different worker counts or configurations need no
agreement. The sender sees one more peer, and serves it from a replica if another of its workers has the feed.

Four things are per node, and cross the shards: link state (shard 0 sends it, and each shard has a copy), the order
in which a gateway sheds feeds, the shares of configured path rates, and the coverage that a standby asks for.

A relay with one worker has the same simulation trace as before. With 150 feeds of 0.3 Mbit/s, three shards raised the
backbone overhead from 1.29 to 1.33; that is the control traffic, and it does not grow with the bitrate. With one
shard per feed forced, 3 of 550 random scenarios failed, against 2 with three workers and one shard.

## Control work

A thread for admission alone would need a worker without a socket, in the simulator too. Instead, a gateway with several
shards gives shard 0 no feeds if it has a worker to spare. Edges do not: a small edge would double its connections.

## What went wrong

- A worker measured its input by the feeds that it sent, which are now mostly other shards'. When both gateways of 192
  feeds lost a quarter of their CPU time, they suspended 70, 90 and 84% of the subscriptions in three seeds. Counting the
  received feeds gave 26, 84 and 59%. One shard gives 43, 48 and 54%. The rest is open: feeds are shed in one order of
  rank for the whole node, so the shard that lags most may get little relief.
- The benchmark first failed at 100 feeds, because its epoch IDs collided, and then because one upstream thread
  makes fewer packets than a shard receives.
- An edge with eight workers received nothing in time at 1,120 feeds or more. The sources shared its packet memory, which an
  edge never reuses, so they got a process of their own. It then passed 440 feeds, and still failed at 1,240, with 11 of
  24 CPU seconds used at every load. [The pool's mutex](#the-pools-mutex) was the cause. The other guess, that all feeds start on the
  gateway that connects first, was wrong: the busiest source thread used 43% of a core.

## Results

A gateway received 380, 720, 1,040 and 1,440 feeds with 1, 2, 4 and 8 workers. `many-feeds` still fails, because the whole host
is full. Three runs, at successive commits, admitted 691, 1,291 and 989 of 1,500 subscriptions, and missed 8.4 of 67, 42 of 126
and 15 of 94 million packets. No role has more than a quarter of the CPU time.

## The pool's mutex

An edge [renews the pages](spliced-page-reuse.md) of each slab, 2,200 times a second with 1,240 feeds. It did so under the pool's mutex, and `madvise` waits for a TLB flush on the core of every other worker.
In one sample, six of the eight workers waited on a futex. A worker now renews a slab outside the mutex, and takes its page fault before the others can use it.

`input_bench --edge --workers 8` ran alternately on 32 vCPUs. A step checks 7,800 packets per feed.

| Feeds | Before: timely packets; CPU seconds of 24 | After |
|---|---|---|
| 680 | All; 9.2 | |
| 880 | 87%; 10.4 | All; 10.7 |
| 1,080 | | All; 13.8 |
| 1,240 | 2%; 10.2 | All; 15.2 |
| 1,240, for 8 s and under `perf` | 13% | 98% |
| 1,280 | 20%; 9.7 | 87%; 17.7 |

At 1,280 feeds the busiest worker ran for 77% of the time, and the vCPUs waited 92 s for their host in that round. Clearing pages is 9% of a worker, and the TLB flushes 6%.
