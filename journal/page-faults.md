# Page faults on a virtual machine

## Problem

The first full-size runs of `tournament.toml` delivered almost nothing: 6 of 1,500 subscriptions were admitted, and load
generator threads lagged by over a second while using half a core. The profile was flat, with page clearing on top.

A program that touches huge pages showed the cause:

| Memory | Time per GB | Slowest 2 MB page |
|---|---|---|
| Freed a moment earlier | 0.04 s | 0.2 to 6.5 ms |
| Never used, or free for a while | 3.1 to 4.5 s | 10 to 20 ms |
| The same, from eight processes at once | 16 GB in 16.4 s, some of it recently freed | 172 ms |

The guest reports free huge pages to its host, about 0.6 GB a second, and the host supplies them again on first touch.
The tournament's relays need 9 GB within the first delay, more than ten times what the host supplies in that time.

## Options

| Option | Result |
|---|---|
| The lab touches and frees 25 GB from 32 threads before it starts | Took 95 s, no faster than one thread. Freed pages go back to the host, so it cannot help a standby that takes over, or a restarted node |
| The same with the estimated 17 GB and one thread | Took 55 s although the previous run had just touched more. We had assumed that a page stays backed once it is touched |
| The lab holds a reserve and releases it as free memory falls | Not built. The released headroom is reported within 2 s, so it needs a feedback loop, and it helps only in the lab |
| Each relay touches its packet memory before it serves (chosen) | Edges peak at 721 MB, of which about 680 are reserved. Start-up of the tournament took 10 s right after another run; at the slow rate, its 12 GB would take about 50 s |

The reservation is one delay of the declared feeds that the node may hold, at most an eighth of the free memory. It costs
an edge of the tournament 680 MB even if it never carries every feed. Publishers, the emulator and the load generator
reserve theirs too. The lab takes over the pages of a killed node until it restarts, because on a real host the node
would find its memory in place.

Two other faults were present in the same runs, so the gain of this change alone was not isolated: the emulator's buffer
pool had grown to 6 GB ([load-generator.md](load-generator.md)), and the lab's nice value had no effect on compilers in
other sessions, because the kernel schedules sessions as groups.

Touching everything first delayed a restart by seconds. A thread now does it, and the relay waits for that thread for at
most 700 ms before it serves.

## Memory that follows the feeds

That reserve cost every gateway and edge 4.1 GB with 400 declared feeds, although an edge of a large region carries a tenth of them.
The target was 50 MB plus 1.3 times the retained bytes.

| Option | Verdict |
|---|---|
| Allocate on demand in the workers | Not built. On a slow host, each 2 MB stalls a worker for 10 ms |
| Touch everything, and mark it `MADV_FREE` | Not built. The kernel could reclaim it, but the start is as slow, and an edge renews its pages anyway |
| Reserve what the failure of one sibling adds | Not built. With two gateways that is everything |
| Shorten the retention while pages are missing | Not built. Old packets are needed most during a failover |
| **A thread keeps spare memory ahead of the workers** | Built as `--on-demand-memory`, which is off by default |

The spare memory is 16 MiB, plus the part of the other declared feeds that half of the measured supply could not provide within one delay. On a host that
supplies 4 to 10 GB a second that part is zero. The thread measures its own page faults, so a relay that fills its first feeds on a slow host reserves the failover's memory
afterwards. Memory that has been spare for 10 s goes back to the kernel. The last packet of a feed that has stopped retained a slab of 2 MiB on an edge, and now retains 256 KiB.

One region with 32 feeds of 27.5 Mbit/s and 80 subscriptions ran on three cores. A gateway and an edge were killed for 8 s. Each column is one run, which missed none of 11,524,770 packets.
The slow host is a preloaded library that spins for 8 ms per new slab. These runs had 24 MiB of spare memory, which missed the target by up to 5 MB, so it became 16.

| Resident MB | Feeds | Target | Reserved | On demand | On demand, slow host |
|---|---|---|---|---|---|
| Gateway | 14 | 206 | 375 | 197 | 197 |
| The same, with its sibling down | 29 | 374 | 376 | 339 | 341 |
| The same, 35 s after the sibling's return | 14 | 206 | 377 | 205 | 218 |
| Edge | 9 | 151 | 373 | 151 | 153 |
| Idle edge | 0 | 50 | 370 | 55 | 78 |

**It does not suit many relays on one slow host.** On a fresh 32-vCPU guest, pages that had been used before took 0.1 s per GB, and others 2.7 s. `relay-crash.toml`, whose 47 relays all
fill their memory at time zero, ran there once with `--on-demand-memory`, and missed 19.4 of 241.7 million packets. The vCPUs also waited 219 s for their host, and there was no run with the reserve beside it, so the
share of the page faults is not known. Missed packets count before memory, so the whole reserve stays the default. No relay can see that others share its supply, or that the pages which it has measured were freed a moment earlier.

## Subscribers

In `peak-load.toml`, single subscriptions lost exactly one frame a few seconds after joining, while no load thread had
lagged. A `subscribe` process passes 8 MB at about that time, and its next slab was a huge page. Slabs that are allocated on
demand now use small pages up to 128 MB. The cause is inferred, not confirmed, so the warning for a gap now says whether the
packets had arrived.

`subscribe` also asks for a 0.1 ms time slice. Beside six busy loops on one core, a test program's 7 ms sleep then ended
0.42 to 0.46 ms late on average and at most 6.8 ms late, against 2.07 and 15.5 ms without it (two runs of 300 sleeps each).
