# Ordered parents, and one search budget

All figures are from the simulator.

## Outcome

Neither design is in the product. The hybrid below (`cb27877`, with one later fix in `b8f4dc6`) failed more often than the search on all five sets
that had not guided it, so it was reverted. The size thresholds are therefore still there.

| Failed scenarios; packets missed | Search | Hybrid |
|---|---|---|
| 1,500 sweep seeds | 5 | 8 |
| 96 CPU shortages of all ingests, in three variants | 14 | 25 |
| 180 random CPU shortages | 29; 14,319 | 31; 33,315 |
| 160 shortages of the edges' uplinks | 26; 25,429 | 32; 25,274 |
| 80 of those beside policed sites | 32; 47,338 | 33; 59,421 |

One cause is known: a gateway that passed a query on no longer asked an overloaded ingest, which took one variant from 2 to 16 failures of 36 seeds.
The later fix ends that. Turning eight other new rules off, one at a time, did not restore the other two variants. Still untried are the single hedge and the rule for
a node that is short of CPU time. The rest of this entry describes the hybrid.

## Problem

The search of [ranges.md](ranges.md) had gained a suppressor for each collapse: *busy*, *damped*, `ChurnLimiter`, two
`SearchBackoff`s per feed, and a search width that depended on the feed count. Some applied only from 12 gateways and 8 feeds, or from 32
edges, so the sweep tested another protocol than a tournament runs. A review proposed to drop the search: each feed has an ordered
list of parents, pulls from at most two, and replaces a bad one with the next.

## Ordered parents alone

Commit `f294764` has that design behind `FEEDRELAY_ORDERED_PARENTS=1`. A parent is tested only by the feed's own data. It is a first
version, without the rules that the search has gained for narrow paths, so the comparison favours the search.

| Fresh scenarios | Search: failed | Missed | Ordered parents: failed | Missed |
|---|---|---|---|---|
| 3 of each family and 100 sweep seeds: 12.5 million packets | 0 of 208 | 0 | 7 | 4,372 |
| 30 each of four `one-chain` families, `blackout-end` and `narrow-paths`: 10.8 million | 2 of 180 | 404 | 18 | 91,641 |

Ten of the 18 are in `narrow-paths`, where a trial with the feed's own data is a second copy that the paths cannot carry. That was
clear enough, so the planned comparison on 2,000 sweep seeds and 60 of each family was not run for this design.

## What was kept

The search stays, and degrades to ordered parents as one token bucket per node empties. A feed has one hedge in place of up to three.
[routing-rules.md](routing-rules.md#routing) has the rules.

Each scenario ran once. The new build also has other changes, to sites and to the uplink meter.

| Scenarios | Packets checked | At `bf2144f`: failed | Missed | With the bucket: failed | Missed |
|---|---|---|---|---|---|
| Sweep seeds 9,100,000 to 9,101,499, which guided nothing | 44.5 million | 5 of 1,500 | 2,224 | 8 | 15,539 |
| The 180 above, which guided some rules, and 100 each of `failed-edges` and `impaired-edges` | 28.4 million | 2 of 380 | 404 | 1 | 3 |
| 15 gateways and 48 feeds, with one fault each: kills, cuts, chokes, loss and stalls | 3.1 million | 0 of 18 | 0 | 0 | 0 |

In the last row, the worst 2 s of backbone overhead are 1.46 without a fault and up to 2.41 with one (1.48 and 2.37 before).

**The sweep did not improve.** Two of its eight failures also fail at `bf2144f`, and two more without the bucket. Of the other four, seed 9101046 is an edge's
`uplink_saturated`, and 9101073 a gap of 87 packets. In 9100807 and 9101401 a gateway sheds as `cpu_saturated` in a run with exhausted buckets. None was traced. A suspect for the last two: a gateway that
was short of CPU time used to pass queries along link state only, and that rule is gone.

## What failed

The sensitive set below is 14 scenarios that some variant had failed, with 8 seeds each. The old code fails 34 of those 112.

| Attempt | Result | Replacement |
|---|---|---|
| Hedges pay for their time, and nothing else limits them | After an outage every bucket is full, and all feeds hedge at once: `catch-up-on-limited-gateways` fails 8 of 8, against 2 | Nobody hedges unless every searching feed could pay: 1 of 8 |
| The same, in place of the backoff per feed | On paper, one feed that stays late hedges for ever from the refill of the others | A hedge runs for 1.5 of every 6 delays |
| Idle probes only on every queried link, as large meshes had it | Two `one-chain-narrow` scenarios fail 12 of 16, against 2. A link that speaks rarely cannot prove that it has outlived the source | Only while the gateway's own feeds search in great numbers |
| A source whose heartbeat has stopped counts as failing | Moves after every common outage: `impaired-gateway-on-narrow-paths` fails 6 of 8, against 2 | None. Only waiving the cost of the move changed no result |
| No hedge on a failing link; untested sources only along a route (together) | 28 of 72 fail, against 25 | None |
| No throttling of links | On flooded paths a gateway sends 2.6 times as much as a healthy one | A link that keeps failing costs tokens |
| An edge's bucket empties as soon as its gateways report an overload | A stall of 0.31 s disarms it for the next 3 s: `large-mesh-pause-then-faults` fails 4 of 4 | It empties after a second of shortage |
| Probe intervals that grow from the first gateway on | With six gateways, the scenarios on narrow paths seemed to fail more often, on few seeds | 24 probes per failure timeout, and at most four per link |
| A review pause for every searching feed | It delays each join by a few milliseconds | Only for the feeds that the bucket does not cover |
| A subscriber's move costs one token | Subscribers with 50% loss spend 97 s on other edges, where the test allows 60 | It costs a whole search |

The size thresholds had hidden a defect. A gateway that only passed a query on took a link that had *recovered* recently for a
fault, and queried all upstreams, which did the same. After a stall of 0.45 s, 15 gateways held 3,000 queries for 5 s, and the backbone overhead of the run rose from
1.55 to 1.95. A hold-down is no fault now.

Likewise, a paused subscriber had hidden that it never left a dead edge for a standby that was probed only every 2 s.

## Rules that failing seeds led to

`catch-up-on-limited-gateways` is bistable: after an outage, the gateways' full uplinks make healthy links look as if they fail, and each hedge or move adds a copy.
Seeds 1000 to 1017 guided these rules, and each row adds to those above it.

| Rule | Failed of 18 | Packets missed of 3,061,291 |
|---|---|---|
| None | 2 | 23,370 |
| A subscriber that regains margin does not hedge | 3 | 5,313 |
| A gateway with a full uplink tells its peers not to hedge | 2 | 1,349 |
| A node says so until the feed is on time, not only while many feeds search (alone: 11,681) | 2 | 1,267 |
| Behind such a node, a link that delivers is left only while the margin falls | 0 | 0 |

- **A lasting lag** pauses a subscriber's search for further edges, as it pauses its hedge. This was not measured alone.
- **Detours.** In `choked-ingest`, a gateway at the venue moved to another region on a stale offer, which was a loop. A detour is now rated no better than a
  gateway on it that the node reaches directly. The failure rate hardly changed: 1 of 12 seeds, against 2 of 18.
- **A backlog excused any lag.** In `flapping-gateway-on-narrow-paths`, a gateway lost 1.6 s of margin on one hole without a search. A gateway's link with a
  backlog now fails once the margin keeps falling below two fifths.
- **No hedge on a link that keeps failing,** beside a sound one. It kept a second copy on the backbone. This was not measured alone.

## What remains

- With 25 ms of jitter per packet on its line, a subscriber can still stay on a choked edge. In four runs on real processes, one moved at a margin of 193 ms:
  the standby had been ruled out for 2 s, probably by its trains. The simulator keeps the order of packets under jitter, so it does not show this. No fix was tried.
- A gateway still sends a feed to 16 edges before a sibling takes the next group. That is the degree of a tree, and the same rule at any
  size; [fan-out.md](fan-out.md) has the cost of spreading earlier.
- The probe budget has a least interval, so it first binds at 7 gateways and 49 edges.
- The code is no shorter: the rules above took the place of what was deleted.
- The bound of one more copy holds for each node. Several gateways of a region can still fetch a feed across the backbone at once.
- `one-narrow-detour-left` still fails on nearly every seed. In the trace, one gateway made four choices in turn within 1.2 s, and
  three of them failed after it had made them. More hedges did not help either: the old code fails 7 of 8.
- An impaired gateway on narrow paths is found late by remote peers, because loss on a narrow link is no evidence against it. Its own
  edges leave it a second earlier. `narrow-paths` seed 7100008 fails 8 of 8 in both designs.
