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
