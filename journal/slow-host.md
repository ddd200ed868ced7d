# Surviving a slow host

## Problem

`final-match.toml` collapsed in four of five runs. On a quiet host the same commit passed with 12.5 busy cores, and six minutes
later it needed 17.2 for the same work. So the collapses were no regression: the host's speed varies by a factor of two, and
the network broke down well before it had used the cores.

## Method

A 14 s copy of the scenario, with the surge, the path cut and the edge and gateway crashes, ran on fewer cores with the thread
counts of 32. Every second, a script read each thread's `schedstat` and each node's metrics. In a collapse on 18 cores:

| Second | Observation |
|---|---|
| 1 | The gateways' first workers were always runnable, and waited half of that time behind 96 publishers and ingests. Their sockets overflowed, and they received 52,303 duplicates |
| 3 | The edges' sockets overflowed, and failovers and parity began |
| 10 | The ingests sent 29,978 batches a second, against 2,500 in a healthy run |

## Options

Each row adds to those above it. One run each, so the host's variation is in these figures too.

| Change | Cores | Busy in second 4 | Missed | Owed |
|---|---|---|---|---|
| None | 22 | 19.9 | 20,835,263 | 60,184,075 |
| The lab ranks gateways and busy edges above the light processes | 22 | 16.3 | 12,182,357 | 72,652,653 |
| Relays wake every 4 ms, timers included. Publishers every 20 ms, and spools every 50 ms | 22 | 13.6 | 0 | 72,732,328 |
| The same | 19 | 18.0 | 29,686,922 | 53,471,649 |
| 2,048 datagrams per read in place of 384, 64 MiB buffers, and load threads poll every 2 ms | 19 | 14.7 | 20,702,130 | 72,258,284 |
| Without the buffers, and without the changes to publishers and spools | 20 | 14.5 | 977,416 | 72,308,424 |
| With the buffers (chosen) | 22 | 11.6 | 0 | 72,737,453 |

- A worker read 384 datagrams per socket and then sent 2,048, so a busy one dropped input that it had paid its upstream for.
  With equal amounts, the duplicates of the first second fell from 58,313 to about 5,000. With the larger buffers too, no socket
  overflowed even on 19 cores, and misses began only once the surge exceeded the cores.
- Publishers and spools saved about 0.5 cores, and keep their old intervals. A late read would distort the timestamps of a real
  input, and a longer commit interval loses more at a SIGKILL.
- A real-time thread on every core, to imitate a slow host, upset the kernel's load balancing and was given up.

## A stall of the lab itself

One run of `relay-crash.toml` missed 1,531,016 packets with three quarters of the cores idle. The gap began 0.8 s after three edges
were killed, and the lab's progress line came late. The lab then takes over their pages ([page-faults.md](page-faults.md)), and did so
with `MADV_POPULATE_WRITE`, which holds the mmap lock throughout. An emulator thread whose heap has to grow waits for that lock. The cause
is inferred, so the report now has `emulator_lag_max_ms`. The pages are touched by stores.

The 56 packets that `repair-storm.toml` missed in one run had their slot 1 ms before their subscription's stall. The load thread
had applied the stall before it ran the release that was due earlier.

## A paced link on a late worker

`repair-storm.toml` kept missing packets that were stamped just after its ruined links recovered, but only on real processes.
Jitter and pauses of up to 50 ms did not reproduce that in the simulator. Pausing the edges for 4 of every 6 ms, or 8 of every 10,
did. Heavy loss leaves a link with a token bucket of 1 ms, and a worker that returns every 6 ms then sends a third of the rate. A
link with a backlog may now make up for 20 ms of lateness. With 30 such links, 25 of 32 seeds failed before, and 0 of 96 do now.

Between gateways, on a path of 1.3 times the load with a 3 ms queue, those bursts raised the overhead from 1.3 to 1.55 and missed 4,365
to 11,744 of 439,632 packets. Allowing them only on paths with spare capacity failed 46 of 64 seeds, because the estimate of the
capacity follows the rate sent. They are limited to the last hop.

Real runs still missed 2 and 281 packets. Traces showed a second cause. These subscribers move between edges every few hundred
milliseconds, and the capacity of a standby link that had overflowed was set to a multiple of its demand, which is 0. So each move
began at the lowest rate again. Without that, and with such links in the queue of paced links, the smallest margin of an owed packet
was 614 ms among 450 recovering subscribers, against 320 ms among 675 before.

Three other ideas were dropped. Staying on a degraded edge gained nothing in the simulator, and doubling the capacity at each step
gained 50 to 100 ms in the worst cases. Not deferring sparse repairs had no failing case to show a gain.

## Admission

The kernel never shows more than 95 to 96% of the cores busy, so the limit of 97% for second copies never applied on a shared host.
In `full-surge.toml`, lagging subscribers made the edges fetch 58% more packets, and 1,875 of 805,362,385 were missed. The host's
load is now divided by 0.955, which also stops admission at 86% and not at 90%.

## The transient of `final-match.toml`

With [zero-copy sends](zero-copy.md), the load after the surge fits a host at half speed, but the edge crashes at its peak did not. The edges
received 0.6 million packets a second before them and 1.0 to 1.2 million after, because standbys were drawn independently, and each
feed of a failed edge opened on all four others. Groups of a feed's subscribers now share a standby. The first version changed nothing, because the
primary edge's list of alternatives displaced the directory's choice before it was dialled; a unit test showed that.

| Option, one run each | Result |
|---|---|
| Two workers per edge | One core more before the surge; still fails |
| 14 or 10 load threads in place of 24 | No less CPU time after the surge; 2.6 and 2.0 million missed, against 0 |
| Relays at real-time priority, below the load threads, in four arrangements | No idle cores remain, but the disk threads starve: saving lags by 12 to 15 s, and the backlog adds load |
| Archives report to a publisher at most every 160 ms (chosen) | Publishers 2.2 to 2.0 cores; save lag 424 to 477 ms in the median, and 725 to 729 ms at 99% |
| Load threads by feed and region (chosen) | 4.2 to 4.1 cores |

## Not solved

On a nearly idle host, `d4763c9` passed `peak-load.toml` (0 of 661,805,145 missed), and admitted 8,479 subscriptions of `full-surge.toml`,
in one run each. On a busy host, `364b948` failed both.

On a host at half speed, `final-match.toml` needs 22 cores before its surge and more than 32 after it. Three runs of `364b948` missed 45, 23
and 65 million packets. In alternating runs it missed 29 to 65 million, against 82 to 91 million before these changes
([density-gains.md](density-gains.md)). The profile is then dominated by copies that miss the cache: 31% of the load generator, 27% of the edges and
31% of the gateways. Admission stops at 86% of the host, but a crash or a cut still needs more than the rest.

With zero-copy sends and shared standbys, it needs 19 to 23 cores before the surge on such a host, and passes below about 21. It passed 2 of 6
full runs from `278fde3` to `8524025`. The failing ones miss a few thousand packets in the 2 s after the edge crashes, with a tenth of the cores idle, and
37 to 66 million in the end. Two runs each of an 18 s copy, in turn, missed 13.5 and 0 million unchanged, 6.7 and 1.1 million with two workers per edge,
and 0 and 3.7 million with separate cores for the load threads and the relays. The host's speed explains those results better than the variants do.
An hour later the host was quiet, and `8524025` passed three runs in three with 596 to 706 CPU seconds, against 1,054 in its earlier pass.

When the hypervisor takes 30 to 40% of the time, every full-size scenario fails: `relay-crash.toml` missed 34 and 62 million
packets, and `repair-storm.toml` 65 million. An idle thread then wakes over 20 ms late about twice a second.
