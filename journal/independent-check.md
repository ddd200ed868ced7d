# The independent check

The lab shares its author's assumptions and the product's protocol code, and runs on one machine. The check in
`tests/independent/` has neither, and found what the simulator and the lab had not.

## Timing across machines

| Option | Verdict |
|---|---|
| Trust the wall clocks | They agreed only within tens of milliseconds, and the faults step them |
| Put a feed's source and recorder on one machine | Exact, but then no timed packet crosses an ocean |
| Measure offsets between the machines over the test's own links | A 150 ms round trip bounds the error only to 75 ms, and shares the product's blindness to asymmetry |
| Measure offsets to a reference that has no delay to anybody (chosen) | Bound per machine: 1.6 ms typical, 3.1 ms worst, with 100 ppm of drift injected |

Events go to the same UDP socket as the packets (`--events -`), so one kernel queue orders and times both. That is how
a gap reported 0.1 ms after the next packet was seen. The recorder checks every packet, but stores runs with their extreme
transit times, which keeps 32 million releases to tens of megabytes.

## Found in the product

| Finding | Evidence | Outcome |
|---|---|---|
| Releases early by up to 48 ms after a 22 s blackout; up to 343 ms early and 24 ms late after a first fix | 10,742 of 16.2 M packets in the first 20 minutes | Two gateways fed each other's clock offset in a loop. See [clock.md](clock.md). With the fix, the same schedule gave 8.0 ms at worst |
| An `output_blocked` gap came after later packets | 4 packets, in a 12 ms stall | Fixed |
| The guide's `wait_until_healthy` never returned while a feed had no publisher | Every gateway, ingest and archive exits 1 from `status` then | The guide had been corrected meanwhile |
| `queued: no_edge_available` from a gateway that had just started or reconnected, while edges and the other gateway were healthy | 2 of 1,275 requests | Not seen in the second 20-minute run |
| After an outage, with no live path either, fresh packets waited behind the backlog | Saved after 5.4 s; 147 packets | Fixed: the newest packets are fetched first |
| Gateways leave a healthy detour for direct paths that drop only full-size packets | 11,156 packets in the second 20-minute run; none under the same faults in the first | Fixed; not seen in the third and fourth runs. The simulator showed it only if a region had just flapped, and then on some seeds |
| Packets from the last 0.5 s of an outage are lost; a start takes 3.1 s behind a gateway that has just restarted | 542 packets and one start in the second run; both recurred in a repeat | Fixed, see [outage-recovery.md](outage-recovery.md); not seen in the third and fourth runs, which had another schedule |
| After a cut, subscribers whose edge and standby fail return to the dead edge, and ask the third only at a margin of 47 to 78 ms | 13 packets in the third run | Fixed by `792c4dd`. Not seen in the fourth run under the same faults, but seeds 1 to 3 of the simulated copy missed 6, 265 and 293 packets on `ca41d8e`; 0, 0 and 26 on `e350ca2`; 566, 0 and 478 on `6566eb4` |
| One subscriber lost one frame, with no failover and no margin alarm | 4 packets in the third run | Cause unknown: either a hole was never repaired, or the process did not run for 21 ms. The warning now tells these apart. Not seen again |
| After 3.65 s without any edge, 6 of about 70 subscribers resume only 2.3 to 2.55 s after one has returned | 323 packets in the fifth run | Fixed by `792c4dd`. Before, `only-edge-returns-from-cut.toml` missed 34 to 432 packets on 18 of seeds 1 to 30 |
| For a feed that is off the air, a gateway keeps one standby, which rotates over all upstreams at 0.83 s each. A returning ingest waits for its turn if the live one still answers | 119 packets in the fifth run; the venue's three feeds resumed after 0.4, 1.3 and 2.7 s | Fixed by `1462b34`. Before, `ingest-returns-beside-one-without-media.toml` missed 1,588 to 14,349 packets on each of seeds 1 to 20, and none if the outage lasts 3 s |
| With one path cut and the other dropping full-size packets, link state is sent on the cut path, and a region refuses a healthy detour | 43,032 packets and two starts in the seventh run | `small-mtu-beside-cut-path.toml` misses 1,430 to 5,043 packets on each of seeds 1 to 10 on `1d78515`. Fixed by `364b948`, and not seen in the eighth run under the same faults. See [the seventh run](#the-seventh-run) |
| A subscriber that is frozen while it releases packets sends them when it resumes | 2 packets, 4.6 s late, in the eighth run | Fixed; see [write-deadline.md](write-deadline.md) |
| A gap during a stall of the subscriber's machine is reported as `output_blocked` | 5 packets in the eighth run | Fixed. The reason is now `host_late` |
| Bundles were parsed and sorted before the source address was looked up | 2.4 µs per full bundle in a batch of 44, and 102 µs for one of 64 KiB, against the documented 1 µs per forged datagram | Fixed by `0302fb6`. 1.5 million datagrams of random sizes came back unchanged from bundles under ASan |
| Gateways keep pulling dead feeds from every upstream | 1,800 datagrams/s and 3.5 Mbit/s each, for 6 feeds | Breaks no promise |
| A subscriber that is not scheduled for 20 ms loses its slots | 9 of 16.2 M packets on lightly loaded VMs; 9,763 of 32.5 M with 139 subscribers on 4 vCPUs; 361 with those at real-time priority | A limit of the host |

The first guess about the early releases, a queued first sample after reconnection, was wrong and cost one fix. Eight
simulator seeds of a blackout showed nothing, because sibling gateways have no jitter there. One minute on the machines
with the offset logged showed it moving at 4 to 8 ms/s on both siblings, with a constant round trip.

## The 20-minute runs

| Run | Commit | Seed | On time | Missed | Other violations |
|---|---|---|---|---|---|
| Second | `dc744bc` | 2 | 15,973,691 | 11,698 | 5 packets late by 0.3 ms at most; 2 late starts |
| Third | `ca41d8e` | 11 | 15,677,676 | 17 | None |
| Fourth | `6566eb4` | 11 | 15,607,023 | 0 | None |
| Fifth | `939a1ac` | 23 | 14,467,693 | 1,869 | 42 packets late by 12.7 ms at most |
| Sixth | `0302fb6` | 37 | 15,596,782 | 15 | None |
| Seventh | `1d78515` | 41 | 15,204,457 | 43,100 | 2 late starts |
| Eighth | `364b948` | 41 | 15,275,596 | 155 | 87 packets late by 5.6 ms at most; 2 by 4.6 s |
| Ninth, on 31 cores in place of 85 | `8524025` | 53 | 2,813,466 | 50 | None |

Runs from the third on used the tightened checker below. Seed 2 has not been repeated on machines since the fixes.
The fourth run repeated a known schedule and passed; the next new schedule found two defects.

The fifth run's ingest case did not reproduce at first, for two reasons. The lab cannot cut a publisher from one ingest
alone, and cutting the whole ingest makes the gateways leave it: 0 of 60 seeds failed. With a lab patched to cut that pair,
1 of 100 failed, because the rotation has nearly the same phase for all feeds and seeds. With a pause 0.6 s longer, 10 of 10
failed. The cause is taken from the simulator's debug log; the machines logged at the info level.

Stalls of client machines cost 1,427 packets in the fifth run. They hit single virtual CPUs: for 1,398 of the packets, at most
two of six were stalled throughout the time from 3 to 13 ms after the slot. The real-time monitor stalled too, so priority
would not have helped.

The sixth run had a new schedule, and its 15 packets were all in measured stalls of two client machines. The faults that
come from outside deviated from the fifth run's: none was applied between 155 and 700 s, so the other power losses and
replacements were closer together, and the replacement of an archive machine was left out, because its rebuild would have
overlapped another disk's. Seed 23 was not repeated on machines. The three scenarios made from the third and fifth runs
each pass on seeds 1 to 30 on `6573dc6`.

### The seventh run

It had a new schedule and every fault from outside: six power losses, and the replacement of an archive, a gateway, an edge
and an ingest. All 2,269,838 published packets were saved, and all 17 replays passed. No release was early or late (18.4 ms at
worst), and no process crashed. All 1,275 requests were answered within 2 s, and 1,239 had a keyframe within 10 s.
1,664,944 undelivered packets had no healthy path.

One defect cost 43,032 packets on 55 subscriptions, and both late starts. Path 1 between eu and ap dropped full-size packets
from 922 s, and path 0 was cut from 926 s. The detour through us was healthy, yet ap lost all three eu feeds, two from 930 s
and one from 933 s. The machines logged at the info level, so the cause is taken from the simulator's trace of the same faults:

1. With no usable path, `PathSet::rank_paths` keeps the previous best one, which is the cut one. Link state is sent only there.
2. Small progress messages pass on the other path, so the link counts as up, and the third region does not forward the state.
3. The state expires after 2 s. Every upstream then lacks a route, and the detour is not accepted as a standby.

| Scenario | Failing seeds on `1d78515` | If an empty ranking prefers a path with a small MTU |
|---|---|---|
| The run's node and backbone faults from 919 to 934 s | 10 of 10 | 0 of 20; 291,677 packets on seed 1 |
| `small-mtu-beside-cut-path.toml` | 10 of 10 | 0 of 30; 32,950 packets on seed 1 |

The second scenario fails on `6573dc6` too, so the defect predates the sixth run. The change is on main, and the scenario is a regression test.

The other 68 packets were missed in stalls of two client machines. This was the first run with the subscriber's watchdog threads.
An episode is a set of overlapping stalls of over 20 ms on one client machine. It costs packets if it overlaps the 20 ms
after the first slot of a violation.

| Run | Watchdog | CPU stalls over 20 ms | Episodes | Episodes that cost packets | Packets missed in them |
|---|---|---|---|---|---|
| Fifth | No | 148 | 117 | 86 | 911 |
| Sixth | No | 7 | 7 | 3 | 9 |
| Seventh | Yes | 12 | 9 | 6 | 38 |

In each of the six episodes, three to six of the six CPUs stalled for over 5 ms. The only episode confined to one CPU (26 ms)
cost nothing. Another 30 packets were missed beside stalls of 10 to 17 ms, where subscribers logged that they ran 22 to 28 ms
late. These few episodes neither show nor exclude a gain from the watchdog.

### The eighth run

It repeated the seventh run's plan and faults from outside on `364b948`, once, with the same checker. Region ap had no
violation, against 43,032 packets missed through the defect before. All 2,269,768 published packets were saved, all 17 replays
passed, and no process crashed. No new schedule has run on this commit.

| Violation | Packets | Evidence |
|---|---|---|
| Missed on client-us-1 | 150 in 31 gaps | Each gap has its own warning that the process ran 19 to 36 ms late, and a measured CPU stall of 6 to 32 ms |
| Missed on client-us-1, as `output_blocked` | 5 in 1 gap | The machine's CPUs had nine stalls of 5 to 10 ms within 30 ms of the slot. `Delivery::poll` drops packets queued for 15 ms before it tries to write, so descheduling after `on_release` looks like a blocked output. The record cannot exclude a failed send |
| Late on client-us-1 | 87 in 6 runs | At most 25.6 ms after the slot, in stalls of 14 to 25 ms. The checker counts a run whole: one of 61 packets spans 19.4 to 20.1 ms |
| Late on client-eu-2 | 2 | The subscriber was frozen from 671.484 to 676.134 s, and the slot was at 671.485 s. The packets arrived 0.1 ms after it resumed, before the gap for the rest of the freeze |

The last row's cause is inferred from the timing and the code, and was not reproduced: `Delivery` compares the queue with a
time read earlier, and then sends. Reading the clock again just before the send would shorten that interval, but a process can
still be stopped between the two calls.

client-us-1 had 93 CPU stalls of over 15 ms; the other five clients had 0 to 5. Of its 14 episodes of over 20 ms, 5 cost
36 packets. The other 119 were missed outside those episodes, beside shorter measured stalls. The seventh and eighth runs did not
share machines, so 155 against 68 neither shows nor excludes a regression in the subscriber.

### The ninth run

It had a new schedule, one-core nodes, 8.5 Mbit/s of feeds in place of 20, and 9 permanent subscriptions in place of 24,
under `chrt -r 1`. So its misses cannot be compared with earlier runs'. All were in region ap, and neither cause was reproduced.

| Slot | Packets | Evidence |
|---|---|---|
| 340.45 s | 6 | Open. Region eu was cut off until 338.37 s and gateway-eu-2 until 340.70 s, and eu to ap dropped full-size packets from 337.59 to 340.66 s. Region us had no violation; ap resumed about 0.13 s of the feed too late. The info-level logs do not show when it took the detour |
| 408.29 and 915.47 s | 18 and 26 | Subscribers ran 19 to 29 ms late, while the monitor at priority 2 saw no matching stall. Planned starts of other subscribers on that two-core machine, in ms before the slot: [16, 28] and [15, 10]. `SCHED_RR` does not preempt at equal priority |

## Review of the changes from `693af95` to `8524025`

No existing test is looser, except that a packet behind a hole is now expected 8 ms after its slot, by design. The load
generator's CRC-64 misses a random change with a probability of 2^-64. A copy of the splicer's system calls delivered all 4,800
full-size datagrams intact over a veth pair, with IPv4 and IPv6 and five offload settings. Reading the code and Linux 6.12 found:

- Forged untagged media holds packet memory and can pause the tag lists. [security.md](../docs/security.md#known-limits) states it.
- A copied prefix of over 32 KiB can take three fragments, and the splicer allows for two. The batch is then copied after an `EMSGSIZE`.
- A batch of 24 to 47 packets has one list, whose loss costs a repair of the whole batch.

## Interoperability and fuzzing runs

The 45 s check on loopback, with old and new programs together, found no violation:

| Old | New | Combinations | On time | Saved and replayed |
|---|---|---|---|---|
| `939a1ac` | `6573dc6` | Old clients with new nodes and the reverse, each with 2 and with 18 edges; two with both versions in every tier | 61,077 | 25,304 |
| `c361d76` | `364b948` | Old clients with new nodes and the reverse, with 2 edges; one with both versions in every tier | 30,502 | 12,641 |
| `693af95` | `8524025` | The same, with a feed of 20 Mbit/s | 446,679 | 174,824 |

Each fuzzer's newest run of at least 10 CPU minutes found no defect in the product:

| Commit | Fuzzers, with executions for the newest commit |
|---|---|
| `0a28f13` | `admission` (357,284), `bulk` (525,897), `codec` (12,427,862), `endpoint` (104,264), `link_receiver` (171,786), `link_sender` (79,678), `packet` (92,301,367), `scenario` (3,356,445), `tag_lists` (537,111) |
| `364b948` | `url` |
| `0302fb6` | `media_bundles` |
| `6566eb4` | `connection_datagram` |
| `3a0c338` | `media_parts` |
| `ff7cc5a` | `certificate`, `config`, `parity`, `rtp`, `segment`, `telemetry`, `ts` |

## The surges

| Commit | Machines | Subscribers per client machine | On time | Missed | Late | Worst release |
|---|---|---|---|---|---|---|
| `7a89787` | 213 | 139 on 4 cores | 32,455,547 | 9,763 | 225 | 61.5 ms |
| `7a89787`, under `chrt -r 1` | 213 | 139 on 4 cores | 32,472,889 | 361 | 1 | 21.2 ms |
| `6573dc6` | 202 | 52 on 2 cores | 11,231,424 | 19,105 | 325 | 307.9 ms |

The last run had fewer subscribers per core, and yet missed over five times the share. Four of its 96 client machines had
17,943 of the misses. Each of those had 116 to 141 stalls of over 15 ms, 9 to 28 of them before any load; no other machine
with a miss had more than 3. Misses began 3 s into the run and followed the load, not the failures. The old and new commits
did not run on the same machines, so the runs neither show nor exclude a regression in the subscriber's CPU cost.

## Review of the test changes from `939a1ac` to `0302fb6`

No limit, seed or workload of an existing test is looser, and three failover limits are tighter. Two
changes accept runs that failed before. Both remove a requirement that the promises do not make:

| Change | Verdict |
|---|---|
| `9f7c40d` postpones the start deadline if the first keyframe lies in an excuse window | Without a silent encoder, the old condition already covers that window. With one, the keyframe has no healthy path |
| `4464da9` runs a random scenario until 4 s after its last join | A queued request may take 30 s; the end of the run had allowed it 2 to 3 s |

The regression test `ingest-returns-beside-one-without-media.toml` has half the feeds and subscriptions of the original in
`tests/independent/`, at lower bitrates. It still fails on `939a1ac` with each of seeds 1 to 10.

## Fuzzers that failed by their own fault

- `connection_datagram` "forged" a tag in 47,000 executions. Its key was fixed, and libFuzzer read the expected tag from a
  comparison. It now draws a key for each input.
- `bulk` called an empty `std::function` that only the harness left unset. That callback no longer exists.

## Mistakes in the checker

Both made it report what was not a violation. Both changes were made after seeing the report, so they are listed here.

- A restarted publisher acknowledges parts of its predecessor's spool again. The checker took the acknowledgement with
  the lowest first sequence number, not the earliest, and reported late saving.
- It treated a freeze of the subscriber of under 500 ms as a tolerable interruption even when the slot lay inside it,
  which no subscriber can meet: 1,924 packets. Such slots, and those in the 5 ms before, are now excused. Slots after the
  freeze are still owed.

## Review of the checker

The checker was compared with the promises, line by line, independently of its writing. Each doubtful rule
was then tried in its strictest reading on the record of the second 20-minute run (16 million packets).

Both corrections above are right, and neither excuses anything that is promised:

| Correction | Verdict |
|---|---|
| The earliest acknowledgement counts | A packet is saved once, when it is first acknowledged. Every repeated acknowledgement is still tested for a quorum. It had no test; now it has one |
| A slot inside a freeze of the subscriber is excused | No process can release while stopped. The extra 5 ms are within the clock error, and removing them changes no count in the record. Both boundaries now have a test |

Four rules were looser than the promises, and are tightened:

| Rule before | Promise | Effect on the record |
|---|---|---|
| A pause or freeze of over 0.5 s also excused the next 2 s | The 2 s follow a restart only. The lab's `gaps_allowed` does grant them after a pause | 1,232 more packets missed, all within a period that had failed already |
| Simultaneous interruptions were added up | Their total is the time for which the chain is interrupted | None |
| After an excused gap, the first release could be any packet | A subscription starts with a keyframe | None |
| `queued` with `region_full`, `edge_full` or `cpu_saturated` was always believed | The reason must be true | None |

A run on machines without `nft` showed a fifth hole: planned link faults excused packets even though none had been
injected. That is now `record_incomplete`.

Left as they are:

- Stricter than the letter: a pause, heavy loss or dropped full-size packets for up to a fifth of the delay count as an
  interruption rather than as an unhealthy path. A pure cut is worse than any of them. The 20 ms limit has no allowance
  for the measurement's error.
- A fault counts from its planned start, though it is injected a scheduling interval of 10 ms later.
- The 5 s for saving apply to packets stamped while two archives stay reachable for 5 s, which were 80% of them. The rest
  are backlog, which has no promised deadline. In a sample of every fifth frame, all were saved within 4 s of recovery.
- `capacity_unconfirmed` and `higher_priority_waiting` describe a gateway's internal state, which no client can check.

## Real bitrates

The runs above carried at most 20 Mbit/s of feeds. The recorder now receives, verifies and merges packets in C++
(`receiver.cpp`), and took 7% of a core for 15 subscriptions of 27 Mbit/s. The Python source needed no change. Runs are split at a
spread of 8 ms in place of 3 to keep records small, which can only overstate lateness. Capped clients use a policer in `nft`,
because a queue on the whole machine would also delay the clock probes. The checker took over 150 s on a collapsed run's 559,070
violations; the figures below come from the same rules run in parallel, with `has_healthy_path` memoized.

| Run | Commit | Result |
|---|---|---|
| 16 machines, 60 subscriptions, one of four clients capped | `9c42210` | A healthy client missed 337,201 packets in 55 suspensions for `uplink_saturated`. One edge's virtual machine also stalled, so the cause is not isolated |
| The same with 44 subscriptions | `031ea42` | Both edges blamed their uplink and shed load. Only the capped client missed packets: 907, just after the cap. No such suspension in the hold on `236bf4e` |
| Tournament: all feeds at once, 1,500 joins in 4 s | `71aa6e5` | Collapse within 2 s; `status` showed 1,051 subscriptions lacking packets. 35 s after all subscribers were killed, gateway input was still 3.9 times one copy |
| The same with joins from 15 s | `71aa6e5` | Collapse before the first join, so the joins were not the trigger |
| Feeds 0.6 s apart, joins from 50 to 90 s | `71aa6e5` | Collapse at 94 s: 95.6 million packets released and 2.2 million in gaps before, 87.2 and 125.4 million after |
| Hold on 139 machines | `236bf4e` | No collapse. The caps raised gateway output from 6.4 to 10 Gbit/s, and the busiest gateway's from 0.68 to 1.16 |
| Surge and faults on 139 machines | `236bf4e` | Gateway input rose from 2.2 to 7.4 Gbit/s at a region's partition of 1.7 s, and then to 11. From 78 s until the surge left, nearly all machines missed packets |

The three tournament runs were stopped early, so their figures are sums of runs and gap events, not the checker's verdict. The second
and third changed the start to find the trigger, not to pass. They show four defects:

1. **Feeds that are off the air.** With no publisher and no subscriber, 30 archives requesting 64 feeds made each gateway receive
   105 to 258 Mbit/s of control traffic, and use 35 to 77% of four cores.
2. **Placement.** Gateway input ranged from 2 to 360 Mbit/s around a mean of 160, and output from 4 to 1,314.
3. **A subscriber's own loss opens feeds on other edges.** From 67 s one client machine with many CPU stalls lost packets, and by 89 s five did.
4. **Saturation spreads.** Once the busiest gateway reached its machine's limit, all gateways fetched more, and none logged an overload.

| Time, s | Client machines with gaps | Edge input, Gbit/s | Busiest gateway's output | Gateway input | Ingest output |
|---|---|---|---|---|---|
| 78 | 2 | 7.0 | 1.30 | 5.7 | 1.85 |
| 89 | 5 | 12.2 | 1.75 | 5.8 | 1.85 |
| 92 | 11 | 17.0 | 1.67 | 7.3 | 1.88 |
| 95 | 47 | 13.0 | 1.55 | 14.7 | 2.97 |
| 98 | 75 | 11.5 | 1.31 | 23.6 | 13.6 |

The first guess was that the gateways' machines were too small. With staggered feeds they carried the whole load at 12 to 62% of
their cores until the amplification began.

### After the bounds on searches

`b903c29` repeated the staggered tournament's plan once, on other machines.

| Defect | On `b903c29` |
|---|---|
| Feeds that are off the air | Fixed: 5 to 14 Mbit/s per gateway |
| Placement | Better: input of 35 to 192 Mbit/s. The busiest output is still twice the mean |
| A subscriber's own loss opens feeds on other edges | Remains: edge input rose from 7.3 Gbit/s at 76 s to 11.9 at 86 s and 18 at 96 s, as 2, 5 and 14 client machines had gaps. The last joins were at 90 s. The record does not tell standbys from moves |
| Saturation spreads | Remains, but more slowly: gateway input was 5.8 Gbit/s at 96 s, 10.6 at 102 s and 20.7 at 108 s. It was 11.4 at 18 s after the subscribers were killed |

Before 98 s, 110.6 million packets were released and 4.0 million were in gaps; after it, 162.4 and 102.8 million.

A run with 900 subscriptions followed, to see whether 64 feeds hold when most client machines keep up. It does not replace the
failed run. Gateway input stayed at 5.65 Gbit/s throughout. Edge input rose from 7.1 to 9.9 Gbit/s under the caps, and was 10.9
in the 10 s that began 5 s after their end, so the extra feeds are not closed promptly.

### With 123 and 117 client machines

Eight venues of eight feeds freed machines for clients, so that each has 12 or 13 subscriptions. At 16, two of 24 machines of a
rehearsal received less than their load for a minute or more. A loopback benchmark did not tell them from the others. Above 256
machines, the tunnels open on demand, which would delay every failover.

| Run | Commit | Result |
|---|---|---|
| 67 machines, 16 feeds, surge and random faults | `752e3dd` with the new order of gateways | 85,880,556 on time. 1,371,916 missed on one slow machine, and 890 in stalls of another. Four machines started late |
| 27 gateways, caps for 60 s | `73348c1`, before its rebase | Collapse 28 s after the caps began: 300,578,964 on time and 43,734,376 missed. Its surge was stopped unchecked, to save machine time |
| 36 gateways, caps for 300 s | `ca59dc7` | The caps raised gateway input from 6.0 to 9.1 Gbit/s, and it fell back to 6.5. Collapse at 250 s |

The step from 27 to 36 gateways restored the earlier size, so the longer survival is not the code's alone.
[fan-out.md](fan-out.md) has the causes and changes, and the next section the last runs.

## The runs on 256 machines

**No run is free of violations, and the product causes some of them.** The network did not collapse in any of these runs, but single
machines that fell behind stayed behind for seconds to minutes. Each row is one run on about 256 machines. There were
[earlier runs](fan-out.md#earlier-results-of-the-independent-check).

| Run | Commit | Feeds | Subscriptions | Packets on time | Missed | Late or early |
|---|---|---|---|---|---|---|
| Hold, clients capped for 300 s | `eba1931` | 64 of 20 to 35 Mbit/s | 1,500 | 1,240,478,234 | **54,772,946** | 1,639 |
| Surge and random faults, 130 s | `eba1931` | The same | 150 to 1,500 | 398,381,027 | **11,791,709** | 682 |
| Tenfold surge, 100 s | `40181fc`, an earlier build | 16 of 0.8 to 1.2 Mbit/s | 1,500 to 15,000 | 67,808,573 | 431,774 | 15,305 |

In the first two runs, all 80,231,918 published packets were saved, and all 67 replays that had to be complete were. No packet was
corrupt, repeated, out of order or unreported, and no process crashed. All 3,134 requests were accepted, but two of them released their first packet
more than 10 s after the request.

### Machines

The machines are AMD EPYC virtual machines whose speeds differ by up to a factor of two, with a 1,500-byte MTU, in three
regions 150 ms apart. Loss is 1, 2 and 3% between the pairs of regions, and 1% within one region. The delay is 2.5 s. Feed
names follow their venue and camera, all feeds start within 1 s, and popularity follows Zipf's law.

| Role | 1,500 subscriptions: count × cores | 15,000 subscriptions |
|---|---|---|
| Venue, with eight publishers | 8 × 5 | 2 × 2 |
| Ingest | 16 × 3 | 4 × 1 |
| Gateway | 36 × 4 | 12 × 2 |
| Archive | 24 × 3 | 3 × 2 |
| Edge | 54 × 4, `uplink_mbps = 1500` | 57 × 3, `uplink_mbps = 600` |
| Client, with one process per subscription | 117 × 5 | 174 × 3 |

Traffic passes through a tunnel that uses the machine's own cores. A machine sends 1.2 to 1.8 Gbit/s of large batches, and far
less of small ones, so excess messages cost more than on real hardware. In each run the virtual CPUs of a few machines stall
hundreds or thousands of times, against 21 times on the median client in the hold and 7 in the surge. Each machine has one address, so the two paths between
regions are two ports. Nodes run with the units' command and priority, but as root and without systemd.

### Hold with capped clients

From 35 s, 21 client machines receive at most 70% of one copy of their feeds. Their own gaps in that time have no healthy path.

| Violation | Packets | Cause |
|---|---|---|
| Missed on 112 machines in one venue's eight feeds, until 138 s; saved up to 102 s late; 111 late starts | 33,826,510; 1,189,399 | The venue's machine stalled 1,963 times, at about 94% of its CPU time. **The product** probably prolonged that: it sent 370 to 405 Mbit/s in place of 265. Once it had caught up, the same feeds took 39% |
| Missed on ten machines, one of them for over five minutes | 19,884,058 | Their own receive path: 110 to 1,267 stalls each, and input fell below their feeds' bitrate while other machines received those feeds. **The product** may have prolonged that; see below |
| Missed on eight capped machines after the caps ended | 1,044,955 | **The product** recovered too slowly. Four had not recovered when the run ended 17 s later. Two of those, with 662,956 packets, also stalled 502 and 4,982 times |
| Missed on six machines | 17,423 | Their own: each within one delay after a measured stall |
| Late, by up to 26 ms, on nine machines | 1,639 | Their own: each within 0.5 s of a measured stall |

Apart from that venue's first 138 s, 94 of the 117 client machines missed no packet that had a healthy path. One request, on a machine that was behind, was queued
with a false `edge_unreachable`. The checker also reported 40 incomplete records, because five venues were stopped after the end of the feeds
but before their publishers had exited.

**The edges' input was not flat, but it stopped rising.** It ended a third above its level before the caps, in an interval that includes the last joins.

| Time, s | 20 to 35 | 50 to 65 | 110 to 125 | 155 to 170 | 215 to 230 | 275 to 290 | 320 to 335 |
|---|---|---|---|---|---|---|---|
| Edges' input, Gbit/s | 10.3 | 12.0 | 13.0 | 15.5 | 13.8 | 14.5 | 13.6 |
| Gateways' input, Gbit/s | 8.5 | 8.8 | 8.7 | 9.2 | 8.4 | 7.7 | 7.1 |

**Subscriptions were suspended wrongly.** No fault limited an edge's uplink, yet at least 17 edges declared an overload, 33 of 34 times as `uplink_saturated`.
One of them also stalled 2,835 times.
Of 2,012 suspensions, 1,952 hit capped machines and 51 hit machines that were behind. Nine hit two subscriptions on healthy machines. Those missed 51,959 packets
meanwhile, which the first row includes, since both received the late venue's feeds. Edges also logged 3,772 false warnings of a small MTU, 98% of them about capped machines.

### Surge and random faults

150 subscriptions become 1,500 in 30 s, 1,000 of them on one feed in 2 s. The faults overlap at the peak:

| Faults | Count |
|---|---|
| Partitions of paths, machines and regions: both ways; one way | 8; 6 |
| Links with 40% loss; with a small MTU | 2; 3 |
| Kills, of one or two nodes each; of a publisher; pauses | 14; 1; 8 |
| Freezes of a tenth of the subscribers; wall clock steps; machines with clock drift | 1; 2; 247 |
| Gateways throttled to 250 Mbit/s; edges throttled to 400 | 1; 2 |
| Power loss on all archives; disks wiped; disks full | 1; 2; 3 |

| Violation | Packets | Cause |
|---|---|---|
| Missed on three machines; late | 5,558,400; 669 | Their own: 2,530 to 5,705 stalls each |
| Missed on five machines | 4,019,193 | Their own receive path: input fell below their feeds' bitrate with no burst before it. They stalled only 22 to 276 times, and **the product** may have prolonged it |
| Missed on seven machines for 12 s or more, six of them after a region's partition | 2,180,314 | Probably **the product**: each fell behind as its input rose to catch up, to 390 to 556 Mbit/s. Six stalled at most 55 times |
| Missed on 15 machines, for up to 0.5 s after the same partitions | 5,510 | **The product** recovered too slowly |
| Missed on two machines; late | 28,292; 13 | Probably their own: about 210 stalls each, and 99% of the misses within one delay after a stall |

The other 85 client machines have no violation. Four requests were queued with a false `edge_unreachable`, and one subscription started late, all on two
of the stalling machines. There were 64 suspensions for `uplink_saturated`, all on four machines that were behind. Both the edges' and the gateways' input peaked
at 11.9 Gbit/s, and fell again when the surge left.

### Machines that stay behind

In both runs, a client machine that fell behind typically received 200 to 370 Mbit/s of the 340 to 440 that its feeds need, and sent 3 to 5 Mbit/s in place of less than 1.
Several had received over 450 Mbit/s before, so their capacity fell as the repair traffic rose. The record does not show how much of that is the tunnel's
cost for small batches, and how much would occur on real hardware.

### Surge to 15,000 subscriptions

At the peak, one path, a tenth of the edges and one gateway of every region fail. 166 of the 174 client machines have no violation.
Three reached 98% of their CPU time, and have all but 131 of the missed packets, and all late, early and wrongly answered ones.
The checker's own clock was uncertain by up to 55 ms there. Each of the 131 lies in a measured stall. 15,006 of 15,020 requests were admitted.

### Not checked

- A second seed of either run; faults during the caps; 15,000 subscriptions on `eba1931`, or at a higher bitrate.
- Standby publishers, backup encoders, the loss of a publisher's machine, draining, and the replacement of a machine.
- Grants and revocation, and whether status, alerts and delivery records are true.
- A region without room, the order of suspensions, relays that lose CPU time on schedule, and 3% loss on access links.
- Counter wrap, replay of a time range, and several feeds in one `subscribe` process.
