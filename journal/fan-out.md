# Copies between gateways and edges

The tournament collapsed on 256 machines when some subscribers' own lines lost packets: edges fetched more feeds, the
busiest gateway reached its machine's limit, and then every node searched. This file covers the first two steps. The
runs are in [the independent check](independent-check.md#real-bitrates).

## A subscriber whose own line is the bottleneck

A policer passes the 47 datagrams of a train, so a spare edge looks healthy until the feed moves there. On the cluster,
189 of 256 policed subscriptions moved within 5 s of the cap. Edge input rose from 7.9 to 12 Gbit/s and stayed there, because
the scheduler's backoff returned to the first candidate, which for a subscriber is whichever edge it tried last.

The simulator has 16 edges, 48 feeds and 300 subscriptions, a sixth of which are impaired for 24 s. A copy is one feed on one edge.

| Fault | Copies before | Old: during, after | `EdgeFallback`: peak, late in the fault, after |
|---|---|---|---|
| 40% loss | 76 | 107 to 113, 109 | 111, 80 to 85, 97 |
| A queue at two thirds of the bitrate | 76 | 76, 104 | 77, 77, 82 |

These figures are for a probation of two delays. It is now three, as long as a lossy link stays suspect. Behind a queue,
every move came after the fault, because the current link stayed suspect for longer than the spare.

| Option | Verdict |
|---|---|
| Return to the last good edge, and back off | Chosen. It needs no evidence other than that the move did not help. The first search still opens copies for about 5 s |
| Prefer standbys that carry the feed | Not built. Many moves went to edges that a search had found, and a popular feed's standbys would concentrate on edges without room for a failed primary's load |
| Trust a spare that has stayed clean for longer | Not built. Under a policer it always is clean |
| Stop searching after the second failing edge | Not built. With several impaired edges, the third may be the healthy one |

The price: if the subscriber's line recovers while its fallback edge is impaired but up, it misses packets until the backoff ends.

## Moves that were never undone

With that change the cluster held for 215 s of caps and then collapsed. The guess that only capped subscribers scatter was wrong.
469 of 1,230 uncapped subscriptions had moved at least once, mostly for a brief fault upstream of their edge, and 387 were not on
their first edge. Copies rose steadily from 264 to 476, and each rise made such faults more frequent.

A subscriber now lists its original edge first once it has been healthy for a probation, and the scheduler's move for preference
does the rest. A planned move by claim was the alternative. It can leave the claim at one edge and the pull at another.

| Time, s | Copies without a return | With it, on other machines |
|---|---|---|
| 30 | 264 | 292 |
| 45 to 50 | 350 | 373 |
| 70 to 75 | 358 | 376 |
| 105 to 110 | 385 | 408 |

The gain is not shown. About 70 subscriptions returned every 15 s, but the number away from their edge settled at 215 to 227. Several
machines of that run stalled. Many of those away had left edges that had lowered their measured uplink because of capped subscribers:
the healthy subscribers leave, the capped ones stay, and the edge remains saturated. [overload.md](overload.md#policed-sites) has the cause.

After heavy loss on the link, the first return is undone at once in the simulator, since the link's loss estimate is still the old one.

## The order of gateways

Upstreams of equal cost, and all upstreams without a route, were in the order of the configuration. So during a partition every
feed searched through the same two gateways. They now follow the feed's ranking. The scenario is 18 gateways with limited hosts,
36 feeds, and a region that is cut off for 1.7 s; one seed each.

| Gateways' limit | Missed before | After |
|---|---|---|
| 80 Mbit/s | 137 | 0 |
| 55 Mbit/s | 63,321 | 52,739 |

On 600 seeds of the one-chain families, 25 failed before and 32 after. That build had three other commits too.

## A popular feed

One gateway sent a feed to all of a region's edges: 8 Gbit/s with 300 of them. Now each edge computes its index in the order
in which placement opens the feed, and each group of edges uses another gateway, which copies from the first.

Groups of 8 were too small. With 19 edges they raised gateway input from 5.7 to 6.3 Gbit/s, since placement skips full edges. A subscriber that
moved to a random edge then cost two copies in place of one, and input rose to 8.3. Groups are now 16.

## Balance by bytes

Placement balanced CPU cost, in which a feed counts as seven subscriptions. Edges that carried only a popular feed were
filled to their budget: 1,182 Mbit/s against a mean of 767 on 67 machines. An edge now keeps half of the region's mean room, which gave
1,103 against 775 on 256. The ranking of gateways also counts the copies that a feed's own region sends to the others.

## Earlier results of the independent check

These runs used the machines that [independent-check.md](independent-check.md#machines) describes. On `eba1931` the 300 s hold no longer
collapsed, but edges still suspended capped subscribers, and single venues and clients still stayed behind. None of that has been reproduced in the simulator
from those records.

| Run | Commit | Feeds | Subscriptions | Packets on time | Missed | Late or early |
|---|---|---|---|---|---|---|
| Hold, clients capped for 300 s | `ca59dc7` | 64 of 20 to 35 Mbit/s | 1,500 | 1,127,067,607 | **67,902,893** | 1,542 |
| Hold, clients capped for 90 s | `3e5b3b4` with `41e783b` | The same | 1,500 | 447,893,097 | **7,003,207** | 5,298 |
| Surge and random faults, 130 s | `ca59dc7` | The same | 150 to 1,500 | 368,474,198 | **2,923,596** | 1,402 |

### Hold with capped clients

| Violation in the 300 s run | Packets | Cause |
|---|---|---|
| Missed before 250 s | 3,815,543 | Nine subscribers' machines, eight of which stalled 212 to 12,624 times. The other 108 missed nothing |
| Missed after 250 s; saved late | 64,087,350; 2,905 | **The product.** Each brief fault left subscribers on other edges, whose input crept from 8 to 15 Gbit/s. The gateways then saturated, their input rose from 6 to 21 Gbit/s, and it stayed there |
| Out of order, and so unreported | 44 | Probably a stalling client's loopback: the kernel's timestamps of these packets are in order |

Subscribers then began to [return to their edge](admission-rules.md#failover). The 90 s run has that change, and is too short to show that it suffices:
the edges' input still rose from 12 to 13 Gbit/s while the caps lasted.

| Violation in the 90 s run | Packets | Cause |
|---|---|---|
| Missed on two machines | 5,027,186 | Their own: 10,644 and 1,648 stalls |
| Missed everywhere for 34 s, in one venue's feeds; saved late | 1,854,183; 102,869 | The venue's machine stalled and reached 94% of its CPU time. **The product** doubled its output then, which probably prolonged that |
| Missed on capped machines, just after the caps ended | 29,882 | **The product** recovered too slowly |
| Other misses | 91,956 | 90,416 on one machine with 195 stalls |

Edges that served several capped subscribers also took their loss for that of the uplink. There were 2,315 suspensions, nearly all of
capped subscribers, and a saturated edge keeps others from returning.

### Surge and random faults on `ca59dc7`

| Faults | Count |
|---|---|
| Partitions of paths, machines and regions: both ways; one way | 9; 3 |
| Kills, of one or two nodes each; pauses; drains | 13; 3; 1 |
| Freezes of a tenth of the subscribers; wall clock steps | 1; 2 |
| Gateways throttled to 250 Mbit/s; edges throttled to 400 | 1; 2 |
| Power loss on all archives; disks wiped; disks full | 1; 2; 3 |

| Violation | Packets | Cause |
|---|---|---|
| Missed; late | 2,813,715; 1,350 | One subscriber's machine, with 7,773 stalls |
| Missed on one machine, for 7 s after a partition of 1.1 s | 104,152 | Probably **the product**: catch-up and hedges took the machine to 493 Mbit/s, after which it received only half of that |
| Missed in one feed on six machines, after the same partition | 5,629 | **The product** recovered too slowly |
| Missed; late | 100; 52 | Three subscribers' machines, each in a measured stall |
