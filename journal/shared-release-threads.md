# One thread for a site's feeds

## Problem

`subscribe` had a thread and a watchdog for each feed: 99 threads for 48 feeds. In a profile of 16 feeds, switching tasks and waking
others took over a fifth of the time, and no function of ours took 2%. On two cores, 48 evenly spaced feeds missed packets.

## Design

Each feed keeps its event loop, and a `LoopPool` runs the loops.

- One thread runs all that are ready. Releases wait for the next multiple of the granularity, so the feeds share its wake-ups.
  With a delay above 1.5 s, input waits for such a wake-up too.
- A timer wakes a second thread once the first has been busy for 2 ms, and further ones every 200 µs while feeds wait. Threads are
  created when they are first needed. A keyframe of a very large feed, or a handshake, thus delays the others by 2 ms.
- A feed has a thread of its own, at normal priority, until it is accepted. It gets one again when it ends, because finishing an output blocks.

## Each part by itself

16 feeds of 27.5 Mbit/s in bursts of a frame, as one process of a lab run, on three cores of a busy host. One run each, in which
873,144 packets were checked and none was missed. A third of those belong to feeds of the load generator.

| Variant | % of a core | Context switches per second | Threads | Release error in ms: p50, p99 |
|---|---|---|---|---|
| A thread for each feed | 26 | 2,156 | 36 | 1.46, 3.15 |
| The pool | 16 | 897 | 8 | 1.30, 3.07 |
| The pool, and aligned releases | 16 | 650 | 8 | 0.76, 2.00 |

Alignment is for evenly spaced feeds, each of which otherwise wakes the thread 430 times a second. It was not timed by itself for those.
A single feed is not aligned, since that would wake it 500 times.

## Against the first release

`bench/run.sh site_cost`: 48 real publishers of 27.5 Mbit/s, and decoders on loopback without GRO. A 32-vCPU AMD EPYC guest without AVX-512 ran
7e57dec and this design alternately. Each run checked 1,003,008 packets. The spread is that of the delay of 99% of the packets, in the worst feed.

| Encoders | Code | Cores | Threads | Missed | Spread, ms | Largest spread of all packets, ms |
|---|---|---|---|---|---|---|
| Even | 7e57dec | 2.17 / 2.33 / 2.42 | 99 | 0 / 0 / 0 | 3.6 / 5.6 / 2.9 | 10.1 / 14.9 / 12.0 |
| Even | Pool | 1.25 / 1.50 / 1.25 | 12 to 14 | 0 / 0 / 0 | 5.1 / 4.9 / 4.7 | 8.7 / 9.8 / 9.2 |
| Frames | 7e57dec | 0.76 / 0.77 / 0.73 | 99 | 0 / 0 / 0 | 3.0 / 2.6 / 3.1 | 4.7 / 6.0 / 7.1 |
| Frames | Pool | 0.57 / 0.58 / 0.55 | 11 to 12 | 0 / 0 / 0 | 4.3 / 4.6 / 4.8 | 5.1 / 7.4 / 5.6 |
| Even, subscriber on two cores, one run | 7e57dec | 1.79 | 99 | 205 | 8.9 | 23.0 |
| The same | Pool | 1.22 | 6 | 0 | 5.0 | 7.9 |

So the goal of half is missed: the medians are 54% and 75%. The spread is about 1.5 ms wider, while the error against the slot is smaller
in the lab, because releases used to be early. With 8 even feeds, 63% of what remains is the kernel, which segments each batch and wakes
the decoder in the sender's time. SHA-256 and AES take 9%, and our code 22%, with no function above 2%.

## What failed, and what was not built

- **A stalled virtual CPU.** The first version missed 3,025 packets in one of three runs with aligned keyframes. The cause was not traced. But the
  helpers' timer is on the core of the thread that set it, so a stall of that core during a release would have stopped every feed, and
  no longer one. The watchdog now sets the timer again from its own core. No test can stall a virtual CPU.
- **A thread for each core, with a fixed share of the feeds.** Not built. On a large host it shares no wake-up, and a burst cannot move.
- **Postponing every timer to the grid.** Not built. It would halve the rate at which a full pipe is retried.
- **One socket for all feeds.** Not built. Media is told apart by its source address, so it needs one connection for all feeds, and
  the system calls that receive are under a tenth of the profile. Each feed's batches arrive at its own tick anyway.
- **Keyframes of many feeds at one instant** take about 0.7 ms each, so two cores cannot release more than about 48 in time (computed).
