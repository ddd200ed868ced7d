# What the lab runs, models and excuses

[The lab](../docs/lab.md) has the commands and the report.

## Failures

The verdict lists the five earliest failures of each kind. Times are scenario time.

```
- missed at 4.711 s: subscription 1 (feed-0, region 1): epoch #0 sequences 64160 to 64160, stamped 2.584 to 2.584 s: reported as a gap
```

A packet's slot is the true time of its timestamp plus the delay. A subscription is owed every packet from its first
keyframe until it leaves.

| Kind | Meaning |
|---|---|
| `missed` | Owed packets were reported as a gap without an excuse, or fell into a [suspension](#suspensions) that was not allowed. Fails only above `max_missed_packets` |
| `unreported` | Owed packets were neither released nor reported |
| `late`, `early` | A release was more than 20 ms from its slot |
| `duplicate`, `out_of_order` | A packet was released twice, or after a successor or a gap that covered it |
| `corrupt` | The payload, timestamp or keyframe marker differs from the source's |
| `invalid_gap` | A gap covers packets that were never published, or were already released or reported |
| `start` | The first packet was no keyframe, or came later than one keyframe interval plus 1.5 s after acceptance or the feed's first slot |
| `signal_lost`, `signal_not_restored` | A blackout was not signalled within 1 s of its first empty slot, or its end was not signalled |
| `suspension` | A `suspended` event came before acceptance, a `resumed` event without one, or a release between the two |
| `epoch` | A publisher restart was not signalled, or one was signalled that did not happen |
| `unanswered`, `queue_timeout` | No answer within 2 s, or a request stayed queued for more than 30 s |
| `wrong_reason`, `evicted` | A refusal was final or followed acceptance, or a refusal or suspension had no machine-readable reason. Or a refusal's reason was untrue: `region_full` in a region with room, or, with no fault of a gateway, edge or access link in the last 30 s, an unreachable node or a resource that was not exhausted |
| `untrue_refusal` | 1.25 times the region's declared load would have fitted in its working edges less one, and so would 1.25 times their CPU time. Shared cores are too few if they were over 80% busy and the edges waited for them for over 3% of their CPU time. `steal`, or a limit below 100%, on all of the region's gateways justifies a refusal too. The load includes acceptances up to 2 s later. `uplink_saturated` is also true if 1.25 times the region's distinct feeds from the feed's region exceed the paths' rates |
| `save_lag`, `unsaved`, `invalid_save` | Saving took over 5 s although two archives were reachable, never happened, or named unknown packets |
| `replay`, `replay_speed` | A replay omitted, repeated or changed a saved packet, returned one more than 20 ms before its slot, or was slower than real time |
| `sent_after_slot`, `requested_after_slot` | A node sent or asked for a packet more than 20 ms after its slot (`simulate` only) |
| `busy_loop` | A node's deadline stayed in the past for a second (`simulate` only) |

A killed publisher's last 250 ms of input need not be saved, or its last 5 s if it loses power or does not restart. They count in `unsaved_packets`.
If the feed has a standby, saving must go on one delay after either publisher is killed, paused or cut off.

## Excuses

An event with `gaps_allowed = true` excuses only the subscriptions that it leaves without a healthy path. For an event on
subscribers or access links, those are its members. For any other, the checker searches the topology for a chain from
the publisher to an edge of the region, under all overlapping events. A healthy chain has:

- running nodes without `throttle_cpu` or `steal`, 2 s or more after a restart;
- links with at most 5% loss that pass full-size packets and 1.25 times the feeds' rate;
- six round trips within the delay, or no longer a round trip than without any fault;
- no more than one edge of the region down, or enough uplink on the rest.

Without such a chain, packets stamped from `at_s` minus the delay until the event is undone (2 s longer if it stops or
pauses a process) are excused when they are reported as gaps. An epoch change reports the rest of the old epoch,
and with a standby the input up to the new epoch's first packet. Input that the released epoch has not numbered needs no gap report, but
`signal_lost` is due unless it was muted.

After a `cut`, the excuse ends up to a fifth of the delay earlier, as far as the rest of the delay still covers six round
trips and no other fault affects the chain.

## Suspensions

A gap between a `suspended` and a `resumed` event counts as `suspended` only during a shortage, and otherwise as `missed`.
Shortages follow from the fault schedule.

### By the network

A *tier* is the edges or the gateways of the subscription's region, the gateways of the feed's region, or the ingests of its venue.
All of the following must hold for one tier.

| Condition | Test |
|---|---|
| It has lacked room within the last two delays | A fault has taken capacity from one of its nodes, and less than 1.25 times its load is left, or it is an edge tier with saturated CPUs. A node that is stopped, paused, cut or short of CPU time counts as no capacity, and any other as the lowest of `host_rate_mbps`, `edge_uplink_mbps` and an impaired venue link's rate. The load of gateways and ingests is one copy of each feed |
| The delay could not absorb that | Without suspensions, the tier would be behind by half of what six round trips leave of the delay. A limit of 80% adds 0.2 s of lag per second, and a node that is down adds 1 s |
| At edges, the subscription is among the newest | Each worker orders only its own subscriptions. So the order is wrong only if, for a whole delay, the region serves at least as many subscriptions that were accepted over 2 s later as it has suspended |
| At gateways and ingests, the feed is among the newest | Feeds rank by their oldest subscription. The order is wrong if, for a whole delay, more newer feeds are served than the tier's other nodes carry, or a tier of one node serves a part of the feed's subscriptions |
| The reason is true (else `wrong_reason`) | `cpu_saturated` needs a lack of CPU time. `uplink_saturated`, `edge_full` and `region_full` need a lack of bandwidth |

All of the lab's subscriptions have the same priority.

The checker has two allowances that the product's promises lack. What is suspended within the next two delays does not count as served,
so a wrong order passes for that long; at a site, for half a delay. And it accepts a suspension from half of the spare delay on, so one that
the whole delay could have absorbed may pass. `max_suspended_percent = 0` is the strict test of that.

### By the site

A suspension with the reason `receiver_saturated` needs both of these, within the last delay plus one keyframe interval:

- The site's link had less than 1.25 times the rate of this feed and its earlier ones, an event limited its CPU time, or it had
  another fault with `gaps_allowed`.
- No later feed of the site was served throughout, and for half a delay more.

It postpones the deadline for the first keyframe. During an event of the site that has `gaps_allowed`, it does not count towards `max_suspended_percent`.

## What runs

| Part | Form | Timing |
|---|---|---|
| Ingests, gateways, edges, archives | One `feedrelay relay` or `feedrelay archive` process each | |
| Publishers | One process per feed, with the product's publisher and saver and a synthetic encoder | Each records what it publishes in shared memory |
| Link emulator | Threads of the lab: a UDP proxy with NAT that never looks inside a datagram | Packets that arrive within 0.5 ms stay in one GSO batch. A busy thread wakes once per millisecond, which lengthens a link by up to 2 ms each way. Where it is permitted, the threads run at nice -20, and are real-time with a delay above 1 s |
| Load generator | Threads of the lab. Each subscription has the product's subscriber, its own socket, its site's IP address, its own wrong clock, and its access link | The true clock is read at each release. Sockets are polled every 2 ms, or every 0.25 to 1 ms at delays up to 1.5 s |
| Subscriber processes | `feedrelay subscribe`, behind the emulator. One of a shared site reloads its `--outputs` at each join and leave. It has up to 16 outputs, and the load generator has the site's other feeds | Kernel receive timestamps of its UDP output and its events |
| Replay | The product's replay client, on a thread of the lab | |

Venue links and ocean paths go through the emulator, for live and bulk traffic alike. Links without link keys are direct,
unless an event cuts, impairs or flaps one of their nodes, or `max_relay_amplification` needs their bytes counted. Loss is decided per packet.

Every subscription verifies the tag of every packet. A load thread hashes and decrypts a packet once, and compares
further copies with it byte for byte.

Time zero is one second after every node has connected to its upstream nodes and touched its packet memory, and every feed is accepted. With archives,
the run then waits for saving, kills the publishers, deletes their spools, and replays every feed. Each of these waits
ends after 15 to 20 s without progress.

## SRT callers

Each holder has an SRT grant for two edges of its region. Its callers run on threads of the lab, behind their access links, with true clocks. They are the lab's own
receivers, which give libsrt's feedback. The progress lines do not count them.

| Topic | Rule |
|---|---|
| Release time | What the SRT timestamp and latency say, or the arrival if that is later |
| Gaps | A decoder has no events, so a missing packet counts as reported, and a suspension as missed packets |
| Group | A broadcast group with a member at each edge. The loss of one edge excuses nothing |
| Single socket | It calls the other edge after a rejection, a shutdown or 5 s of silence. If the scenario stops its edge, 8.5 s and one keyframe interval are excused |
| Refusal | Its reason is `srt_` and the rejection code |

## Wrong clocks and power loss

The shipped `feedrelay` has no fault injection. A library in `LD_PRELOAD` supplies these faults, and only to processes
that the scenario gives them to.

- **Clocks.** Every clock that libc offers is offset and drifts, as do the kernel's receive timestamps, and absolute timeouts are converted back. A step changes
  only the wall clocks.
- **Power loss.** The library logs how to undo each write, truncation, creation, removal and rename under the data
  directory, and each `fsync` and `fdatasync`. After the kill, the lab undoes every change that no sync covers. A name
  survives only if its directory was synced. Writes through `mmap`, `io_uring` or stdio are not seen, and torn writes
  occur only in the simulator.

## CPU limits

For `throttle_cpu`, a thread of the lab reads the process's CPU clock, sends SIGSTOP when the quota of the current 10 ms is
used, and SIGCONT when the next period starts. An unused quota is lost, except after an early stop, and an overdraft is taken from the next periods.
The signals also wake the idle threads of the process. After a stop, each of them is credited with the CPU time that it has
used, up to that of the median one and at most 0.4 ms.

## Diagnosing the lab and its host

Besides the [common keys](../docs/lab.md#the-report), a run reports the failure kinds `crash` (a process exited by itself),
`invalid_event` and `lab`, and these values under `lab`:

| Key | Meaning |
|---|---|
| `load_thread_busy_max` | The busiest second of any load thread. Near 1, the load generator was the bottleneck |
| `load_thread_lag_max_ms` | The longest delay of a timer on a load thread. Above 20, releases are late |
| `emulator_lag_max_ms` | The longest that the emulator held a datagram beyond its link's delay, or left a sampled one unread |
| `host_stall_at_s` | When `host_stall_max_ms` occurred |
| `start_unix_time_s` | Scenario time zero. With it, the report's `missed_slots_ms` (ranges of scenario time that hold the slots of all missed packets) can be compared with other measurements of the host |
| `load_received_batches`, `load_received_datagrams`, `load_sent_datagrams`, `load_polls` | Totals over the load generator's subscriptions |
| `cores`, `node_cores`, `edge_workers`, `gateway_workers`, `load_threads`, `subscriber_processes` | The sizes chosen |

`cpu_seconds` covers start-up and the scenario, including killed processes, but not the final replay. `peak_rss_mb` is
that of the largest process of a role.

Relays touch their packet memory before they serve. On a virtual machine whose host backs memory on demand, the
tournament's 12 GB can take a minute. Where it is permitted, the lab runs at nice -19, or -10 with a delay of up to 1 s. On kernels with
`sched_autogroup_enabled`, that does not rank it above other terminal sessions.

With a delay above 1 s, releases are the only work that cannot wait for a core, so the lab ranks its parts:

| Part | Scheduling |
|---|---|
| Load threads and subscriber processes | `SCHED_RR`, where it is permitted |
| Gateways | The lab's nice value |
| Edges | That value plus 4, or plus 14 if they outnumber the cores. `SCHED_IDLE` if there are more than four per core and the lab cannot raise its own priority |
| Archives; ingests and publishers | That value plus 6; plus 9 |

Without the privilege, at most 8 is added.

## What it models

| Aspect | Model |
|---|---|
| Start | Nodes start 4 to 5 s before time zero, and publishers 2 to 3 s before |
| CPU | Each thread [pays for its work](#cpu-time), by default on a core of its own. Publishers and subscribers take time only if the scenario has a key or an event for their CPU |
| Hosts | 50 µs per datagram. Datagrams of one send that arrive within 0.5 ms are received together |
| Sockets | While its worker is paused or busy, a socket keeps `socket_buffer_kib` and drops the rest. `simulation.socket_drops` counts those datagrams by role |
| Workers | With `relay_workers`, each worker has its own socket, and a task between workers takes 20 µs |
| Invariants | `Node::check_invariants` runs after every poll. A failed check aborts, and prints the scenario, seed, time and machine |
| Disks | In memory, 1 to 10 ms per job. Power loss tears unsynced data. A scenario whose archives exceed the host's memory is refused |

Above about 35 million deliveries, the machines are divided into shards that run on `--jobs` threads (default: all
cores). A datagram between shards, such as from a gateway to an edge, then takes at least 1 ms. The division depends only
on the scenario, so `--jobs` does not change the result. A scenario that limits the rate of access links or hosts, or has `shared_cores`, uses one thread.

## CPU time

| Operation | Cost |
|---|---|
| Wake-up of an idle worker, at most one per 4 ms | 100 µs |
| Media datagram received | 2.8 µs; 4 µs on an edge |
| Media datagram sent | 0.6 µs; 0.25 µs on an edge |
| Payload that a publisher reads, or a subscriber releases | 1.5 µs |
| Other datagram received | 8 µs |
| Send call | 10 µs |
| TLS flight with a signature or a certificate | 450 µs |
| Any other TLS flight: a ClientHello, or one of a resumed handshake | 150 µs |
| Route of one feed | 30 ns per link between gateways |
| Review of one feed's upstreams | 1 µs |

A publisher sends and saves on one thread, as `publish` does. A worker that is more than 4 ms behind takes no input and runs no timer until it has caught up, and its datagrams leave
that much later. With a backlog in its socket, it is polled every 2,048 datagrams. Every 250 ms the relay is told each
worker's busy fraction, which includes time lost to `throttle_cpu` and waits for a core. The model has no thread
priorities, no wake-up batching, and no cost for other computation.

`simulation.cpu_operations` in the report counts the operations by role. `bench/calibrate_cpu_model.py` compares the
model with `run` on six workloads.

## Random scenarios

```
feedrelay-lab sweep --first 0 --count 1000     # prints the verdict of each seed that fails
feedrelay-lab generate 259 --reduce > small.toml
feedrelay-lab simulate small.toml
```

A seed gives a network of up to 3 regions, 4 feeds and 17 subscriptions, with random delays, rate limits, payload sizes,
bonding modes, clocks and start sequences, and up to 30 overlapping events of every action. The faults
leave every packet a [healthy path](#excuses). Some seeds give the clients two to four uplinks, with faults of their own. A quarter have standby publishers, with faults of either one. A quarter may also have blackouts with `gaps_allowed`.
At most one archive disk is lost, and the run continues for at least 4 s after the last join event. `--reduce` removes the events that the failure does not
need.

`lab_simulate_test` runs seeds 0 to 39, every file in `tests/lab/simulate/regressions/`, and the cases in
`tests/lab/simulate/*_cases_test.cpp`. Once a reduced scenario passes, add it to the regressions.
`ctest --preset release -L scenarios` also runs each regression and each file of `scenarios/faults/` with three further
seeds, and ten seeds of every [family](#scenario-families). That takes about 13 core-minutes; `-LE scenarios` omits it.
`tests/lab/simulate/known_failures.txt` lists the seeds that are expected failures.

## Scenario families

The sweep rarely impairs several relays of one tier at once, or fills its paths. `bench/scenario_families.py` generates
such scenarios in four families of its own, in `takeovers` and `slow-uplinks` of `bench/venue_families.py`, and in the 30 of `bench/generate_faults.py`. Those have delays of 0.5 to 8 s,
and `bench/path_health.py`, which shares no code with the lab, checks that each packet has a healthy path. `--help` lists
the families. `cpu-shortages` serves to compare two versions: about a fifth of its seeds fail, so it is not part of `all`.

```
bench/scenario_families.py impaired-edges --first 0 --count 210
bench/scenario_families.py narrow-paths --first 300031 --print > small.toml
bench/scenario_families.py all --count 5
bench/path_health.py small.toml          # prints the healthy chains
```

Each of the following scenarios ran once, with each version's own checker. None of these seeds guided a fix. Which ones fail changes with the protocol.

| Command | Scenarios | Failures of 0.2.0 | Of protocol version 3 | At commit |
|---|---|---|---|---|
| `feedrelay-lab sweep --first 8000000 --count 2000` | 2,000 | 6 | 6 | `12b78b7` |
| `bench/scenario_families.py all --first 6000000 --count 60` | 2,160 | 11 | 8 | `5eead98` |

The families missed 25,783 and 11,906 of 209 million packets. Version 3 failed in `narrow-paths` (3), `failed-edges` (2), `one-chain-narrow` (2) and `one-chain-hard` (1).

Longer runs of the hardest families show more of the open defects. Their seeds guided fixes, and they precede the last of those:

| Family | Faults | Failures | Example seed |
|---|---|---|---|
| `failed-edges` | Up to all edges but one fail within one delay of 1 to 4 s, usually just after a blackout | 3 of 400 | 2000030 |
| `one-chain-hard`, `-grey`, `-at-limits`, `-narrow` | All but one chain fail; feeds of at most 6 Mbit/s and delays of at most 2.5 s | 7 of about 250, 4 of them at the limits | 2000052 (`-narrow`) |

`tests/lab/simulate/expected_failures/some_seeds/` has examples.

The families have at most a few feeds and gateways. `scenarios/small/collapse-review-*.toml` pause a whole tier of a larger network that has
little CPU time to spare, and `tests/lab/simulate/collapse_test.cpp` bounds its messages and handshakes.
