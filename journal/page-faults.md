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

## Subscribers

In `peak-load.toml`, single subscriptions lost exactly one frame a few seconds after joining, while no load thread had
lagged. A `subscribe` process passes 8 MB at about that time, and its next slab was a huge page. Slabs that are allocated on
demand now use small pages up to 128 MB. The cause is inferred, not confirmed, so the warning for a gap now says whether the
packets had arrived.

`subscribe` also asks for a 0.1 ms time slice. Beside six busy loops on one core, a test program's 7 ms sleep then ended
0.42 to 0.46 ms late on average and at most 6.8 ms late, against 2.07 and 15.5 ms without it (two runs of 300 sleeps each).
