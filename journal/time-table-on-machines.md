# The tournament and its surge on separate machines

## The question for 30 machines

1. Is the `tournament` plan clean on two seeds once the false `uplink_saturated` of [the last run](namespaces.md#the-answer) is fixed?
   Namespaces never showed that defect with this plan, so only separate machines can confirm the fix.
2. How much can one machine carry in each role? Its traffic passes through a tunnel on its own cores, which no namespace has.
   The full run is sized for 60% of these figures.

The plan has 29 hosts and a time reference. Venue, gateways, edges and clients have the four cores that they are to have in the full run.
Two clients have eight, to show whether more cores raise a machine's capacity. Ingests and archives have two. That is 115 cores, for two seeds of
about two minutes and three ramps of one minute.

## What the verifier gained for it

| Need | Design | Alternative |
|---|---|---|
| A site's events and 60 outputs, in order | A socket for each output, merged with the events by kernel receive time. Nothing is written until all sockets have been read past its time | One socket orders everything by itself, but its 8 MB hold only 40 ms of a site |
| 39 million releases a second | The outputs' sockets have UDP GRO, and every segment is verified | Without GRO the kernel's segmentation would cost more than the product. So the run does not show what decoders on loopback without GRO cost |
| A standby's epoch starts at a packet that only the product knows | Its offset is taken from the first release after `epoch_changed`. Delivery is judged by the payloads, so a wrong offset cannot hide a miss | The epoch link has the offset, but it is the product's own statement |
| SRT callers | `srt-live-transmit` with one connection, which is owed packets until its edge stops | A group needs a libsrt with bonding |
| Checking 15,000 outputs | The health of a path is cached per machine and feed. A synthetic record of 2.6 billion packets with 209,018 violations takes 60 s on one core | |

`grant --srt` dials the nodes, which I noticed only from its warning in the first rehearsal. It now runs inside the plan's network namespace.

## The answer from 30 machines

The build was `7e0dc917` before its rebase, and the machines were held for 9.6 minutes. **The runs were not clean, but no violation points to the product.**
There was no suspension for `uplink_saturated`, and no packet failed to arrive.

| Packets | Seed 1 | Seed 2 |
|---|---|---|
| Published, saved and replayed | 2,105,940 | 2,197,969 |
| Released on time | 21,974,812 | 22,945,197 |
| Without a healthy path | 892,173 | 932,967 |
| Missed in a stall of the receiver's machine | 15,745 | 36,809 |
| Late in such a stall, by at most 8.5 ms | 7,638 | 13,704 |
| Late otherwise, by at most 1.1 ms | 53 | 0 |

These hosts were much busier than those of the last run. The hypervisor withheld 5 to 43% of the CPU time of the nine affected clients in each run, which stalled 95 to 5,874 times.
No run of missed packets exceeds four frames, and each machine reported at least as many packets as `host_late` as it missed. The 53 packets are on a machine with 495 stalls, none within 50 ms.

### One machine's capacity

Each ramp adds a feed about every second. The capacity is the last interval of 5 s before gaps, suspensions or falling throughput. Rates are in Mbit/s on the tunnel.

| Role | Cores | Capacity | What ends it |
|---|---|---|---|
| Client with 7 outputs per feed | 4 | 670 and 1,010 in, on two machines | Its cores, at about 70% |
| | 8 | 1,180 in | Steal |
| Edge | 4 | 1,960 out, with 260 in | Steal, with the tunnel at 0.7 cores |
| | 8 | 2,390 out | The tunnel, which did not exceed one core |
| Gateway | 4 | 510 in, with 1,080 out to other regions | The tunnel. The relay took 0.37 cores |
| Archive | 2 | Over 630 in; it reached 900 to 1,100 | The gateway failed first |
| Ingest | 2 | Over 280 each way | Not reached |
| Venue | 4 | Over 8 feeds with 2 standbys | The gateway failed first. One machine with 50% steal was then 92% busy |

The tunnel takes about 0.55 cores per Gbit/s received, 0.3 per Gbit/s sent within a region, and 0.45 per Gbit/s sent with added delay.

## The question for 256 machines

Does the surge from 1,500 to 15,000 outputs on 250 sites hold through faults in every tier, and where does the time go? `site-surge` needs over 90% of a
32-core machine, a third of it for the load generator, so one machine cannot tell. It also runs no real `subscribe` process for a site, and no real link.

Sites that draw 60 outputs from 64 feeds take 26 different ones, 178 Gbit/s in all. At 60% of the capacities above, that needs over 550 machines. Above 256, tunnels open on demand,
which would delay every failover. So each site takes at most nine different feeds: 62 Gbit/s.

| Role | Load at the peak | 60% of one machine | Machines × cores |
|---|---|---|---|
| Client | 18 feeds and 120 outputs on each | 540 Mbit/s, for a capacity of 900 between those of four and eight cores | 126 × 6 |
| Edge | 68 Gbit/s with headers | 1,200 Mbit/s | 57 × 4 |
| Gateway | 7.5 Gbit/s in and 25 out: 12 cores of tunnel | 0.54 cores, so 23 machines; a third more for uneven placement | 30 × 4 |
| Archive | Three copies: 5.8 Gbit/s | 320 Mbit/s, because its disk holds 8 GiB | 18 × 3 |
| Ingest | Eight feeds | | 16 × 2 |
| Venue | Eight feeds and two standbys | Eight cores, since steal there would harm every site | 8 × 8 |

With the time reference, that is 256 machines and 1,256 cores, for one run of about three minutes.

## The answer from 256 machines

**The surge held, but the run was not clean: 1.0% of the owed packets were missed, and 0.2% were late.** It ran once, on `b1136369`, although the runs on 30 machines had not been clean.
The machines were held for 8.7 minutes. They are AMD EPYC virtual machines whose speeds can differ by a factor of two, with a 1,500-byte MTU, in three regions 150 ms apart.
Loss is 1, 2 and 3% between the regions, and 1% within one. The delay is 2.5 s.

```sh
verify.py surge --venue-count 8 --gateway-count 10 --edge-count 19 --archive-count 6 --client-count 42 \
  --feeds-per-site 9 --srt-caller-count 24 --edge-uplink-mbps 2000 --replay-pause 17 --seed 1 --output plan.json
verify.py table --plan plan.json --record-dir record --tunnel-process NAME
```

| | The tournament | This run |
|---|---|---|
| Feeds | 64 of 20 to 35 Mbit/s | The same, 16 with a standby on the same machine |
| Outputs | 1,500 to 15,000 on 250 sites | The same, and 24 SRT callers. 385 Gbit/s are released |
| Different feeds of a site | 26, or 178 Gbit/s in all | **At most 9, or 62 Gbit/s**, up from 36 before the surge |
| Venues | 16 | **8** |
| Paths between regions | Independent | Two ports of one route |
| Decoders | Any | Loopback sockets with UDP GRO |

| Phase | Time, s | What happens |
|---|---|---|
| start, joins | 0, 8 | The feeds start; 1,500 outputs join in 10 s |
| surge, peak | 25, 58 | 13,500 more join in 30 s, 1,000 of them one feed in 2 s |
| faults | 68 | One path is cut. Six edges, an archive, three gateways, four ingests and 16 publishers are killed. A site freezes, and three gateways pause |
| cut | 90 | A region is cut off for 1.7 s |
| | 105 to 130 | The feeds end, all 18 archives lose power at 116 s, and every feed is replayed |

### Packets

| Packets | Count |
|---|---|
| Released on time | 2,505,409,304 |
| Missed | **25,241,944** |
| Late | **5,379,772** |
| Without a healthy path | 7,418,195 |
| Published, and replayed intact after the power loss | 17,629,987 |
| Acknowledged as saved | 17,613,775. The rest are from the last second of killed publishers |

15,013 of 15,024 requests were admitted, and every verdict came within 0.44 s. No packet was corrupt, repeated, out of order, early or unreported, and no process crashed.

Each missed packet is counted in the first row that fits its feed, machine and time. The causes come from the record and the logs; none has been reproduced unless it says so.

| Violation | Packets | Cause |
|---|---|---|
| Missed in one venue's feeds until 53 s; 254,038 saved up to 67 s late | 3,138,858 | Its machine had 53% steal, and often sent less than its feeds' rate |
| Missed in another venue's feeds until 33 s, and from 82 to 86 s | 1,839,009 | Its machine had 20% steal, and at times dropped 20 to 35% of its output in its own tunnel. **The product** then raised that output from 240 to 630 Mbit/s for 28 s. The ingests got 230, so the rest is probably archives fetching what was unsaved after 1.5 s |
| Missed on 13 client machines with 6 to 35% steal | 18,684,729 | Their stalls, **multiplied by the product**. They reported 2.8 million packets as `host_late`, and suspended outputs 2,108 times as `receiver_saturated`, with gaps of up to 16 s. Ten of them were under 60% busy at the peak, so fewer feeds could hardly help |
| Missed on 86 machines within 3 s after the cut's last excused slot | 992,141 | **The product**, probably through [its further copies](#what-stands-in-the-way) |
| Missed in a stall of another client machine | 518,410 | Their own |
| Other misses | 68,797 | 37,071 are on machines with over 100 stalls. Most of the rest are **the product's** `host_late` at keyframes of the most popular feed, on sites with 25 to 40 outputs of it: up to 13,400 datagrams for one thread in 18 ms |
| Late by about 40 to 65 ms after two unplanned takeovers at the second of those venues | 5,362,539 | **The product.** The new epoch's first clock offset was wrong. Most subscribers corrected it within 4 s, but 7 of 54 never did: their wall clocks were wrong by the same amount, which counted as a confirmation |
| Other late packets | 17,233 | All but 51 in a stall, or on a machine with over 100 |
| 194 late starts; 2 late `signal_lost` | | 114 are in the feeds of those two venues, 79 others on machines with over 100 stalls. One SRT caller was refused as `cpu_saturated` |
| 54 suspensions with `uplink_saturated`, which no planned fault explains | | Possibly true. Each time that an edge declared it, its tunnel took at least 0.7 cores, or it had 30% steal |

Apart from that venue, the faults of every tier cost the 97 machines with under 100 stalls one frame on one site, outside stalls and those keyframes.
All takeovers were `exact`, and around the 13 planned ones only stalling machines missed packets. The other three kills hit a publisher that its standby had already replaced.

The first check also reported one whole feed as unsaved. That was the checker's fault, and was changed after seeing the report: the feed's standby had taken over before
any subscription, so no `epoch_changed` gave its offset. Gap and `started` events now give it too.

### When the machines finished

Times are seconds of the run. The feeds are live, so the run takes its 107.5 s whatever the hardware; what can be slow are these tasks. Their limits are counted thus:

| Task | Limit |
|---|---|
| A publisher's start | Two round trips of 10 ms |
| First keyframe | The slot of the feed's next keyframe after the request |
| The end of an output's last gap in a phase | Its last slot without a healthy path, or the phase's start if it needed no gap. Only outputs with a gap are tasks |
| Saving | One round trip to a second region |
| Replay | The feed's bytes at a client's capacity of 1,200 Mbit/s |

| Milestone | Machines; tasks | First start, s | Machines finish, s: half / 90% / last | Their limit | A task takes, s: median / 99% / longest | Its limit |
| --- | --- | --- | --- | --- | --- | --- |
| Publishers are ready | 8; 64 | 0.00 | 1.12 / 1.18 / 1.18 | 0.85 / 1.00 / 1.00 | 0.15 / 0.59 / 0.59 | 0.02 / 0.02 / 0.02 |
| joins: first keyframes | 126; 1500 | 8.01 | 19.55 / 20.85 / 34.44 | 17.97 / 18.69 / 18.97 | 1.96 / 4.37 / 19.28 | 0.51 / 1.00 / 1.24 |
| joins: last gaps end | 116; 380 | 8.00 | 24.93 / 25.17 / 35.69 | 8.00 / 8.00 / 8.00 | 15.97 / 22.07 / 27.69 | 0.00 / 0.00 / 0.00 |
| surge: first keyframes | 126; 13524 | 25.01 | 55.55 / 56.55 / never | 55.55 / 55.71 / 55.89 | 0.56 / 2.47 / never | 0.50 / 0.99 / 1.01 |
| surge: last gaps end | 117; 2278 | 25.00 | 51.24 / 55.77 / 63.09 | 25.00 / 25.00 / 25.00 | 27.94 / 35.90 / 38.09 | 0.00 / 0.00 / 0.00 |
| peak: last gaps end | 23; 1149 | 58.00 | 65.75 / 67.85 / 70.55 | 58.00 / 58.00 / 58.00 | 7.78 / 12.55 / 12.55 | 0.00 / 0.00 / 0.00 |
| faults: last gaps end | 112; 2653 | 68.00 | 85.39 / 86.70 / 89.97 | 68.00 / 68.00 / 83.03 | 16.29 / 21.58 / 21.97 | 0.00 / 15.03 / 15.03 |
| cut: last gaps end | 126; 6356 | 90.00 | 95.19 / 103.87 / never | 94.38 / 94.39 / 94.39 | 4.12 / 15.00 / never | 3.66 / 4.39 / 4.39 |
| Last packets are saved | 8; 64 | 104.98 | 105.74 / 106.11 / 106.11 | 105.16 / 105.16 / 105.16 | 0.61 / 1.11 / 1.11 | 0.16 / 0.16 / 0.16 |
| Replays end | 64; 64 | 130.00 | 138.08 / 141.90 / 147.61 | 132.43 / 132.91 / 133.05 | 8.08 / 17.61 / 17.61 | 2.42 / 3.05 / 3.05 |

The median join of the surge is within 1.2 times its limit, because most outputs take a feed that their site already has. A feed that is new to the site takes four times its limit.
Saving takes 3.8 times its limit, and a replay 3.3 times.

### Why the last were last

"Stalls" counts wake-ups of a real-time monitor that were over 5 ms late.

| Milestone | Machine | Finish, s | Limit, s | Tasks | Busy, % | Mbit/s | Stalls |
| --- | --- | --- | --- | --- | --- | --- | --- |
| joins: first keyframes | client-us-24 | 34.44 | 18.69 | 12 | 52 | 221 | 937 |
| joins: first keyframes | client-us-26 | 25.02 | 18.07 | 12 | 16 | 304 | 3 |
| joins: first keyframes | client-us-38 | 22.37 | 18.13 | 12 | 10 | 349 | 1 |
| joins: first keyframes | The median | 19.55 | 17.97 | 12 | 14 | 285 | 3 |
| surge: first keyframes | client-us-39 | never | 55.44 | 109 | 24 | 490 | 12 |
| surge: first keyframes | client-eu-24 | 62.84 | 55.55 | 108 | 64 | 424 | 2767 |
| surge: first keyframes | client-us-15 | 60.87 | 55.14 | 108 | 57 | 401 | 954 |
| surge: first keyframes | The median | 55.55 | 55.55 | 108 | 21 | 482 | 2 |
| peak: last gaps end | client-eu-24 | 70.55 | 58.00 | 120 | 88 | 569 | 1663 |
| peak: last gaps end | client-us-2 | 67.92 | 58.00 | 98 | 46 | 541 | 194 |
| peak: last gaps end | client-us-24 | 67.85 | 58.00 | 120 | 77 | 592 | 880 |
| peak: last gaps end | The median | 65.75 | 58.00 | 29 | 39 | 538 | 39 |
| faults: last gaps end | client-eu-13 | 89.97 | 68.00 | 120 | 70 | 510 | 1140 |
| faults: last gaps end | client-us-15 | 89.58 | 68.00 | 120 | 62 | 547 | 307 |
| faults: last gaps end | client-eu-26 | 89.58 | 68.00 | 35 | 28 | 539 | 0 |
| faults: last gaps end | The median | 85.39 | 68.00 | 7 | 25 | 539 | 1 |
| cut: last gaps end | client-us-15 | never | 94.39 | 120 | 71 | 519 | 521 |
| cut: last gaps end | client-us-5 | 106.67 | 94.38 | 120 | 49 | 506 | 179 |
| cut: last gaps end | client-eu-41 | 105.01 | 94.39 | 119 | 33 | 502 | 385 |
| cut: last gaps end | The median | 95.19 | 94.38 | 26 | 25 | 509 | 0 |
| Last packets are saved | venue-us-2 | 106.11 | 105.16 | 8 | 9 | 6 | 0 |
| Last packets are saved | venue-us-1 | 105.96 | 105.16 | 8 | 9 | 7 | 0 |
| Last packets are saved | venue-us-3 | 105.91 | 105.16 | 8 | 5 | 6 | 0 |
| Last packets are saved | The median | 105.74 | 105.16 | 8 | 8 | 6 | 0 |
| Replays end | client-us-12 | 147.61 | 132.43 | 1 | 47 | 193 | 750 |
| Replays end | client-ap-16 | 143.24 | 132.91 | 1 | 24 | 290 | 3 |
| Replays end | client-ap-18 | 142.46 | 132.22 | 1 | 14 | 223 | 0 |
| Replays end | The median | 138.08 | 132.43 | 1 | 23 | 436 | 0 |

The last machines had no more work than the median. They were slower: nearly all of them stalled hundreds of times, against 0 to 39 on the median machine.
The exceptions are the refused SRT caller on `client-us-39`, `client-us-26` and `client-us-38`, which waited for the two slow venues, one gap of `client-eu-26`, and two replays.

### What the cores did

"Busy" includes steal. The processes' times overlap the states, and the verifier's are not the product's cost. Sending is the tunnel and most of the kernel and softirq time.
The kernel has no per-task scheduler statistics, so waits are the share of the time in which some task waited.

| Phase | Machines × cores | Busy, %: half / 90% / busiest | % of cores: user / kernel / softirq / steal / disk_wait / idle | Product / tunnel / verifier | % of the time a task waits: run queue / disk | Mbit/s in: median / most | Out |
| --- | --- | --- | --- | --- | --- | --- | --- |
| start | 8 × 8 venue | 39 / 88 / 88 | 12 / 14 / 3 / 17 / 0 / 55 | 13 / 4 / 9 | 18 / 0 | 2 / 4 | 252 / 380 |
| start | 16 × 2 ingest | 32 / 55 / 65 | 6 / 17 / 4 / 9 / 0 / 64 | 5 / 8 / 3 | 15 / 0 | 110 / 218 | 109 / 220 |
| start | 30 × 4 gateway | 30 / 44 / 73 | 6 / 16 / 5 / 7 / 0 / 65 | 6 / 10 / 2 | 11 / 0 | 244 / 387 | 362 / 500 |
| start | 57 × 4 edge | 5 / 18 / 35 | 1 / 2 / 1 / 3 / 0 / 93 | 0 / 1 / 2 | 2 / 0 | 0 / 0 | 0 / 0 |
| start | 18 × 3 archive | 36 / 67 / 68 | 8 / 19 / 4 / 10 / 1 / 58 | 9 / 9 / 2 | 18 / 3 | 306 / 542 | 7 / 11 |
| start | 126 × 6 client | 3 / 10 / 18 | 1 / 1 / 1 / 2 / 0 / 97 | 0 / 0 / 1 | 1 / 0 | 0 / 0 | 0 / 0 |
| joins | 8 × 8 venue | 28 / 90 / 90 | 12 / 13 / 3 / 16 / 0 / 57 | 13 / 4 / 9 | 19 / 2 | 2 / 4 | 244 / 631 |
| joins | 16 × 2 ingest | 31 / 54 / 59 | 6 / 16 / 4 / 8 / 0 / 65 | 5 / 9 / 3 | 15 / 0 | 109 / 220 | 118 / 222 |
| joins | 30 × 4 gateway | 37 / 49 / 65 | 8 / 18 / 5 / 8 / 0 / 61 | 8 / 11 / 2 | 13 / 0 | 227 / 300 | 584 / 754 |
| joins | 57 × 4 edge | 24 / 38 / 69 | 5 / 11 / 4 / 6 / 0 / 74 | 6 / 7 / 2 | 7 / 0 | 112 / 168 | 452 / 977 |
| joins | 18 × 3 archive | 38 / 70 / 77 | 9 / 19 / 4 / 11 / 1 / 55 | 10 / 10 / 2 | 20 / 3 | 321 / 644 | 15 / 40 |
| joins | 126 × 6 client | 12 / 26 / 51 | 2 / 7 / 1 / 4 / 0 / 85 | 3 / 3 / 2 | 4 / 0 | 225 / 294 | 0 / 0 |
| surge | 8 × 8 venue | 27 / 75 / 75 | 10 / 12 / 3 / 10 / 0 / 65 | 11 / 4 / 8 | 13 / 1 | 2 / 4 | 251 / 383 |
| surge | 16 × 2 ingest | 32 / 41 / 58 | 6 / 16 / 4 / 6 / 0 / 68 | 4 / 9 / 3 | 14 / 0 | 123 / 220 | 123 / 228 |
| surge | 30 × 4 gateway | 38 / 52 / 65 | 8 / 19 / 6 / 7 / 0 / 60 | 8 / 12 / 2 | 14 / 0 | 246 / 346 | 763 / 1134 |
| surge | 57 × 4 edge | 35 / 49 / 77 | 8 / 17 / 6 / 6 / 0 / 63 | 9 / 12 / 2 | 13 / 0 | 179 / 306 | 1075 / 1441 |
| surge | 18 × 3 archive | 36 / 65 / 81 | 9 / 19 / 4 / 9 / 1 / 57 | 9 / 10 / 2 | 19 / 4 | 342 / 588 | 13 / 26 |
| surge | 126 × 6 client | 20 / 36 / 60 | 4 / 12 / 2 / 5 / 0 / 75 | 8 / 5 / 4 | 8 / 0 | 473 / 554 | 0 / 1 |
| peak | 8 × 8 venue | 20 / 55 / 55 | 10 / 11 / 2 / 6 / 0 / 71 | 10 / 3 / 8 | 9 / 0 | 1 / 3 | 245 / 261 |
| peak | 16 × 2 ingest | 32 / 43 / 62 | 6 / 16 / 4 / 7 / 0 / 68 | 4 / 9 / 3 | 15 / 0 | 116 / 220 | 115 / 247 |
| peak | 30 × 4 gateway | 36 / 51 / 68 | 8 / 19 / 6 / 6 / 0 / 61 | 8 / 12 / 2 | 13 / 0 | 249 / 331 | 819 / 1280 |
| peak | 57 × 4 edge | 39 / 58 / 77 | 9 / 19 / 7 / 6 / 0 / 59 | 11 / 14 / 2 | 15 / 0 | 224 / 366 | 1281 / 1632 |
| peak | 18 × 3 archive | 36 / 73 / 80 | 8 / 18 / 3 / 10 / 1 / 58 | 9 / 9 / 2 | 19 / 4 | 333 / 558 | 9 / 14 |
| peak | 126 × 6 client | 24 / 39 / 88 | 6 / 14 / 2 / 5 / 0 / 70 | 10 / 5 / 5 | 11 / 0 | 536 / 600 | 0 / 2 |
| faults | 8 × 8 venue | 19 / 47 / 47 | 10 / 9 / 2 / 4 / 0 / 74 | 9 / 3 / 7 | 7 / 0 | 1 / 2 | 251 / 351 |
| faults | 16 × 2 ingest | 31 / 63 / 69 | 6 / 16 / 4 / 8 / 0 / 66 | 5 / 9 / 3 | 16 / 0 | 114 / 220 | 138 / 306 |
| faults | 30 × 4 gateway | 41 / 53 / 57 | 9 / 22 / 6 / 4 / 0 / 58 | 10 / 14 / 2 | 15 / 0 | 327 / 389 | 947 / 1359 |
| faults | 57 × 4 edge | 45 / 56 / 69 | 9 / 21 / 7 / 6 / 0 / 57 | 11 / 15 / 2 | 17 / 0 | 269 / 486 | 1352 / 1711 |
| faults | 18 × 3 archive | 38 / 73 / 80 | 9 / 19 / 4 / 12 / 1 / 54 | 9 / 9 / 2 | 20 / 4 | 334 / 581 | 12 / 20 |
| faults | 126 × 6 client | 25 / 40 / 82 | 6 / 14 / 2 / 5 / 0 / 70 | 10 / 5 / 5 | 11 / 0 | 538 / 591 | 0 / 2 |
| cut | 8 × 8 venue | 19 / 38 / 38 | 9 / 8 / 2 / 2 / 0 / 78 | 8 / 3 / 7 | 6 / 0 | 1 / 2 | 246 / 294 |
| cut | 16 × 2 ingest | 34 / 46 / 53 | 6 / 17 / 4 / 7 / 0 / 65 | 5 / 9 / 3 | 16 / 0 | 116 / 220 | 142 / 355 |
| cut | 30 × 4 gateway | 50 / 63 / 65 | 11 / 27 / 7 / 5 / 0 / 49 | 13 / 18 / 2 | 20 / 0 | 440 / 659 | 1229 / 1773 |
| cut | 57 × 4 edge | 49 / 62 / 76 | 10 / 24 / 7 / 7 / 0 / 51 | 13 / 16 / 2 | 21 / 0 | 359 / 605 | 1278 / 1704 |
| cut | 18 × 3 archive | 38 / 74 / 86 | 9 / 20 / 4 / 11 / 1 / 54 | 10 / 10 / 2 | 21 / 4 | 347 / 571 | 14 / 53 |
| cut | 126 × 6 client | 26 / 44 / 73 | 6 / 14 / 2 / 5 / 0 / 69 | 10 / 6 / 5 | 11 / 0 | 539 / 598 | 1 / 1 |

### What stands in the way

At the peak, in Gbit/s and cores:

| Role | In | Least | Out | Least | Product | Tunnel | Steal | Cores |
|---|---|---|---|---|---|---|---|---|
| Venue and ingest | 1.9 | 1.9 | 4.0 | 3.8 | 7.9 | 5.0 | 6.2 | 96 |
| Gateway | 7.2 | 5.8 | 23.8 | 15.3 | 9.7 | 15.0 | 7.4 | 120 |
| Edge | 12.8 | 5.7 | 67.5 | 67.2 | 23.9 | 32.1 | 14.6 | 228 |
| Archive | 6.0 | 5.8 | 0.2 | | 4.7 | 5.0 | 5.6 | 54 |
| Client | 67.2 | 67.2 | | | 76.5 | 40.7 | 36.4 | 756 |

The least is one copy with 8% of headers for each region, archive copy or site that takes a feed. For the edges' input that ignores that a popular feed needs several edges.

- **The machines mostly wait for the next frame.** They were 58 to 71% idle, and disks took at most 1% of the cores. The product used 123 of 1,254 cores.
- **The hardware's limit is the tunnel**, at one core per machine. The edges used 56% of that on average, and the busiest 78%. On relays the tunnel costs more than the product.
  An edge's own process serves 95 feeds per core here, against [1,600 for a loop that only sends](udp-fan-out.md) over loopback, so this run says little about real network cards.
- **Faults open copies that stay.** The gateways' input rose from 7.2 to 11.5 Gbit/s with the faults, and to 14.3 after the cut, and was 13.0 ten seconds later. The edges' rose from 12.8 to 17.2, 22.7 and 21.5.
  That used up the 40% reserve: after the cut, the tunnels of 14 gateways and 12 edges took over 0.85 cores. The record does not tell moves from standby copies.
- **The tail is slower machines.** 29 of 126 client machines stalled over 100 times, and 13 of them have three quarters of all missed packets. A site cannot move its work, so the remedy is to lose only the stalled slots.
