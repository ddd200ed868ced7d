# The load generator and the emulator

## Problem

`full-surge.toml` delivers 39 million packets a second to 15,000 real subscribers. On half of a 32-core machine that
allows 410 ns a packet. Hashing one takes about 1,000 ns. A
`feedrelay subscribe` process took 2.3% of a core at 27.5 Mbit/s, so 15,000 would need 345 cores.

## Design

- Subscriptions are grouped by feed. A thread hashes, decrypts and verifies a packet once, and compares further copies
  with `memcmp`. Tags are still verified per subscription.
- The access link's delay holds a pointer and a tag per packet, not the bytes.
- Threads poll instead of waiting on sockets, so that edges pay for no wake-ups.
- Handshakes run in slices of at most 2 ms between releases.
- Subscriptions' timers are in a wheel, which knows the next ones and prefetches their state. In the event loop's ordered
  map they took 3% of a load thread at full rate, but 7% at a tenth of it.

## Measurements

`edge-density.toml` cut to 1,500 subscriptions and 12 s (41 million packets), old and new alternately, twice each, on a
machine that other work kept at a load average of 14 to 50. The figures include start-up and handshakes.

| Change | Load generator CPU seconds before | After |
|---|---|---|
| One packet reference per 64 KB chunk in the delay queue, and polling every 1 ms instead of 0.5 ms (not measured apart) | 67.5, 69.7 | 60.0, 62.1 |
| Link-time optimization (not adopted) | 60.0, 62.1 | 61.0, 60.1 |
| Heaps on huge pages | 56.1, 57.6 | 52.1, 53.2 |

Two of the ten runs failed, with 805 and 1,080 missed packets, both on the older side of a comparison. A load thread had
lagged by 21 and 19 ms in them.

Before the last change, a profile in steady state gave 780 ns a packet, in batches of 41:

| Part | ns per packet |
|---|---|
| Subscriber, link model and checker | 310 |
| Kernel, of which the copy is 65 | 245 |
| OpenSSL: one hash and one decryption per thread, tags, control messages | 145 |
| `memcmp` and the rest of libc | 70 |

No function of ours takes more than 3%, and inlining across modules gained nothing, which points to cache and TLB misses
on the state of a subscription. So the load generator is about half as fast as `full-surge.toml` requires.

With [ticks](edge-ticks.md), the wheel, prefetching, and rings that insert, retain and expire packets in runs, the load
generator takes about 540 ns a packet in `peak-load.toml`. Receiving and comparing the bytes alone takes 260.

## Cache misses

One load thread with 600 subscriptions of three full-rate feeds took 390 ns a packet on an AMD EPYC: 30% in the kernel, 11% in the CRC-64 that
had replaced `memcmp`, and the rest in no function above 3%. The hot instructions were the first loads from a subscription's objects. Such a miss
takes about 200 ns, so one in each release is 1% of the total. The loops over packets were not the cost.

The host's other load changed the time per packet by up to a third between runs. The kernel's work is the same in each variant, so its share of the
profile measures the rest. One run each, of 19 to 25 million packets, with none missed:

| Change | Kernel's share | Gain by itself (computed) |
|---|---|---|
| None | 29.8% | |
| `memcmp` again, which is also stricter | 30.8% | 3% |
| Runs in the delay queue, 8 bytes for a packet in place of 24; one poll for a subscription's consecutive batches; sockets read in the order of their sources | 32.2% | 4% |
| A `SubscriptionHeap` for each subscriber, prefetched as a whole (25 kB) before a batch | 35.3% | 9% |
| A third stage of prefetches before a release, and the whole heap before a review | 35.2% | None. It halved `release_due_packets`, and the prefetches took that time |
| Mixed payload sizes: bundles are opened before the link's delay, not after it. With the product's linear sort | 22.5 to 35.6% | 37% |

Three alternating rounds of these variants ran beside a full build. They admitted 259 to 600 subscriptions and took 456 to 787 ns, which shows nothing.

All changes together, on 32 vCPUs without AVX-512, with the same product on both sides: `full-surge.toml` cut to 5,000 subscriptions and 16 s. The time includes start-up and handshakes.

| | ns per packet | Admitted | Missed | Million packets checked |
|---|---|---|---|---|
| Before | 1,098 / 1,439 / 878 | 4,065 / 2,228 / 5,000 | 0 / 3,365,383 / 0 | 136 / 86 / 175 |
| After | 763 / 1,058 / 774 | 5,000 / 4,094 / 5,000 | 0 / 0 / 0 | 176 / 146 / 175 |

The first two runs before the change had 29 and 148 s of waiting for the host's CPUs. The runs that admitted everybody show a gain of 12%, far from the goal of half.
One run of `site-surge.toml` then admitted 96.8% and missed 495,081 of 1,212 million packets. Near its peak the load threads took about 12 cores: 37% in the kernel,
of which the copy is 16, and 12% in `memcmp`. Those cannot shrink while every byte is received and compared, so halving the rest again would save a quarter.

| Not adopted | Why |
|---|---|
| XXH3, or CRC-32C | 26 and 30 ns for a packet in the cache, against 32 for CRC-64 and 17 for `memcmp`. In the load generator `memcmp` takes 35 to 41 |
| One GRO batch for each `recvmmsg`, to keep the buffer in the cache | Within the noise |
| A ring entry for each run | Not built. All of the ring's functions take 7%, and a release is already one call for each frame |
| Leaving datagrams in their socket for the link's delay | Not built. Rate limits that links share would see time go back, and copying senders would get cold pages |
| Running each subscriber ahead by its link's delay | Not built. The checker would no longer read the true time of a release |

## What failed

- **Giving every thread all slow feeds,** to spread a burst of handshakes for one. Each thread then hashed and decrypted
  every packet, and shared few of them: 9% of the load generator at 5,000 subscriptions.

- **One pool of buffers for the delay queue.** Every buffer grew to the largest batch, and the lab reached 6.6 GB in
  12 s. With a pool per power of two of the datagram count it stayed under 2 GB.
- **Reading while behind.** When the machine was saturated in `join-surge.toml`, threads read sockets faster than they
  delivered, and the queue grew to 8.5 GB. They now leave datagrams in the sockets while deliveries are 5 ms late.
- **Sizing threads by bitrate alone.** With five load threads and one worker per gateway, 3,000 simultaneous requests at
  2.75 Mbit/s ended in repeated handshakes, and 752 were admitted. Both counts now also follow the number of
  subscriptions, and 1,500 simultaneous requests pass; 3,000 were not run again.

## The emulator

It is a set of threads in the lab's process, not a process of its own, so that faults on subscribers need no control
channel. The shortest round trip over a 40 ms path took 40.4 ms. In `tournament.toml` it uses 1.4 cores.

## More subscriptions than open files

Each subscription has a socket, so a hard limit of 20,000 open files capped a run. Splitting the load generator into
processes would need the rate queues, the meter and the packet memory in shared mappings, a control channel and serialized
totals; it was not built. The limit applies to a descriptor table, so each load thread now takes a table of its own, and
everything else stays shared. Under that limit, a run with 24,100 requests for feeds of 0.1 Mbit/s passed (13,595 accepted
by its end, 1,238,995 packets, none missed), where commit 2641e3d refuses to start.
