# A thousand nodes on one machine

## Problem

`thousand-nodes.toml` gives each of 954 edges 16 slow subscriptions. A copy with 240 edges showed 330 wake-ups a second
per edge, and 1.4 ms of CPU time per subscription-second: 22 cores at full size. Every wake-up finds cold caches. And
packets were missed with a third of the machine idle, because load threads waited 35 to 41 ms for a core.

## Wake-ups

| Source | Change |
|---|---|
| Each report, claim and batch | An edge that receives fewer than 2,000 datagrams a second reads them every 10 ms, or at its next timer |
| Pacing a 30 Mbit/s uplink in 2 ms steps | Bursts of up to 48 kB or 12 ms |
| Standby claims | Every 5 s in place of every second |
| Probes of idle gateway links | Every 2 s in a region of 128 edges or more |

The first two, with the cheaper control datagrams of `handshake.md`, cut the 240 edges from 5.5 to 3.8 cores. They were not
measured one by one. Delaying timers as well would save more wake-ups, but a paced uplink would then lose throughput.

## Who waits for a core

Reading each load thread's run queue time showed that the lag was waiting, not page faults or work. Its peaks came when 80
edges restarted, at about 50 ms of CPU time each. On 16 vCPUs with 420 edges, one run each:

| Scheduling | Timers more than 8 ms late | Latest, ms |
|---|---|---|
| Edges at nice 12 above the load threads | 97 | 15.2; 30.4 in another run |
| Also a slice of 0.5 ms for load threads | 11 | 14.0 |
| Edges at `SCHED_IDLE` instead | 4 | 13.4 |
| Load threads real-time instead | 0 | |

The lab uses all of the last three, since real-time priority needs a privilege. The cost is that edges starve first when
the machine is full. Lowering gateways too made that worse, because one late gateway makes every subscriber lag.

| Full scenario | Missed of 31.4 million | Latest release, ms | Answer p99, ms |
|---|---|---|---|
| Relays at nice 5 | 0 | 18.7 | 438 |
| Edges at nice 12 | 790 | 20.3 | 426 |
| Short slice and `SCHED_IDLE`, without privileges | 0 | 12.7 | 467 |
| All three | 0 | 13.4 | 643 |

## A gateway's control traffic is not flat

Each edge reports to each gateway of its region every 400 ms, so adding gateways does not help. Slower probes cut an idle
gateway with 318 edges from 8.5 to 3.8 Mbit/s. A fixed budget of reports per gateway was not built: at 318 edges a
directory would go on naming dead edges for 4 to 12 s, where it now stops after 1.1 s, and subscribers that have lost both
of their edges depend on that. The cost is a tenth of a core.

### Rare reports, with alerts

The objection holds only if the gateway cannot ask. Reports are now rare while a region is calm, and any sign of a failure
brings all edges back to 400 ms. Most of the bytes, though, were the padding of the probes, which only every eighth now has.
Simulated idle networks, counting UDP payload; the two changes were measured together:

| Nodes | Gateway, kbit/s | Of that, to edges | Datagrams a second from an edge |
|---|---|---|---|
| 10 | 321 to 321 | 43 to 44 | 8.7 to 8.7 |
| 100 | 1,175 to 1,156 | 655 to 636 | 8.7 to 7.5 |
| 1,000 | 3,720 to 1,437 | 2,607 to 324 | 11.8 to 2.5 |

On real processes, the gateway at 1,000 nodes went from 3,750 to 1,587 kbit/s.
The rest goes to other gateways and to ingests, and grows with their number. In the simulated `thousand-nodes.toml`, from 20
to 60 s, an edge sends its gateways 9.2 control datagrams a second in place of 17.1. No packet of 31,362,260 is missed, and
the slowest 1% of answers take 385 ms against 381.

The costs, computed from the timeouts: a single dead edge can be named as a standby for up to 8.7 s, and a small MTU on an idle link is noticed up to 14 s
later. If all gateways of a large region restart within 3 s, an idle edge redials after up to 3.6 s in place of 1.4 s.

## On a second guest

`ff7cc5a` and `6566eb4` alternately, three runs each, on an otherwise idle guest. The older commit failed every run of
`join-surge.toml` and `thousand-nodes.toml`. The newer one passed `join-surge.toml` three times, but `thousand-nodes.toml`
only once. Its two failed runs missed 19.2 and 18.1 million packets, and their gateways took 306 and 341 CPU seconds against
140.

## Why it collapsed

Restricting the scenario to 22 vCPUs, and a copy with 384 edges and 6,000 subscriptions to 13, made the collapse repeatable.
The relays' debug logs, counted per second, showed three causes.

| Cause | Change |
|---|---|
| A pull that started with no margin counted as a severe lag at once. Each gateway put six others on standby in the same instant, so one late subscriber sent its feed to all twelve within 130 ms | Such a feed is watched only from half the delay on |
| After a gateway's failure, 12% of the subscribers went on standby while their edges were catching up, even in simulation | No standby at a moderate lag while packets arrive at the feed's rate |
| 255 edges were runnable while 14% of the cores were idle. The kernel balances `SCHED_IDLE` threads badly | Nice 5 where the load threads can be real-time |

Reading the code showed a fourth: a starved edge reports a long round trip, which made its upstreams send small batches and parity
to everybody. That reserve is now at most a tenth of the delay. By itself this did not prevent the collapse.

The copy on 15 vCPUs, two runs at a time, one run each. All four still collapsed, after this many admissions:

| Code | Edges | Admitted | Gateway CPU seconds | Worst 2 s overhead |
|---|---|---|---|---|
| Before | `SCHED_IDLE` | 3,342 | 116 | 10.5 |
| Reserve, and late starts | `SCHED_IDLE` | 4,184 | 112 | 4.2 |
| The same | Nice 5 | 5,019 | 57 | 2.7 |
| The same | Nice 0 | 5,131 | 60 | 2.1 |

## Wake-ups again

An edge's profile is flat, and its top entries are the first function on each page after a context switch. With 384 edges, one
run each:

| Batching interval | Timers | Edge CPU seconds |
|---|---|---|
| 10 ms | Exact | 130 |
| 24 ms | Exact | 127 |
| 24 ms, and uplink bursts twice as long | Delayed too | 96 |

A longer interval makes a joiner's clock less exact, so it applies only while the edge waits for a core 3% of the time. It is 20 ms,
and timers stay exact while a rate limit is waited for. Kernel receive timestamps would keep the clock exact, but they are wall
clock times, which the scenarios falsify. A join costs 12 ms of CPU time over all its nodes here, a fifth of the machine.

## Why version 2 takes more backbone bytes and gateway time

Two runs of each commit, alternately, with counters of the messages that gateways send. All passed.

| | 2641e3d | `85048f5` |
|---|---|---|
| Backbone overhead | 1.591 / 1.581 | 1.680 / 1.664 |
| Gateways' CPU seconds | 94 / 98 | 164 / 155 |
| Across the backbone, MB: progress messages | 83 / 82 | 87 / 82 |
| Padded progress messages and trains | 60 / 59 | 79 / 79 |
| Reports | 85 / 83 | 56 / 54 |
| Link state | 13 / 12 | 10 / 9 |
| MTU probes | | 9 / 8 |
| Delivery records | | 42 / 42 |
| Delivery records between the gateways of a region, MB | | 190 / 191 |

We had suspected link state. The cause is the delivery records of 13,500 joins, which every gateway also copies to each sibling. The
functions that a gateway's profile had gained were those of the ledger, and the wake-ups of its control thread.

The control thread now wakes at most every 20 ms while it is busy, and the ledger has a hash index. In a copy of the scenario whose surge
and gateway crash come 10 s earlier, the control threads of four gateways took 2,051 profile samples before and 1,500 and 1,419
after, and all gateways 101 CPU seconds against 94 and 88. Those are the runs that passed.

**Three of those six runs collapsed at the gateway crash, two before that change and one after,** and missed 7.7 to 8.4 million packets.
The load generator then took 515 to 545 CPU seconds in place of 210. In a simulation with every gateway paused, each subscriber caused 6.5
handshake datagrams and 165 sends a second at the edges, which for 9,700 subscribers is more than the machine has.
