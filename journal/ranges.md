# Range requests

This design replaces those of [failover.md](failover.md) and [gateway-withdrawal.md](gateway-withdrawal.md).
[routing-rules.md](routing-rules.md#routing) states its invariants. All figures here are from the simulator. Seeds 0 to 119 guided fixes.

## Problem

A second upstream could only be asked for a whole feed. A false alarm doubled a node's input, so every node waited for evidence, and the waits
added up along the chain. The same duplicates drove the collapse under load. At 2641e3d:

| Scenario | Result |
|---|---|
| 34 families, seeds 0 to 19 | 17 of 680 fail: `slow-edge` 7, `one-chain-narrow` 4, `route-change` 3. Mean backbone overhead 3.29 |
| `collapse.toml` | 26,624 packets missed, relay amplification 10.7 |

## What was built

One `RangeScheduler` serves relays and subscribers. It differs from the first sketch in three ways.

| Sketch | Built | Why |
|---|---|---|
| A request lists any set of ranges, and an upstream fetches only those | At most two ranges of slots per feed: the open one, and the rest of a handover or a hedge. A cold upstream fetches from the first slot on, with an open end | Slots need no knowledge of epochs, and a hedge mostly becomes a move anyway. Bounded upstream fetches were not built |
| An offer lists ranges | It has the penalty, round trip and gateways of the chain | Holding a packet says nothing about the next one. A choked chain holds the old packets and stays late |
| A node reacts to overdue packets | It also tests its own link on the feed's data (`DeliveryCheck`, `LossCheck`) | An edge at 94% of the feed's rate takes 10 s to make a packet overdue, and has then left too little margin |

With it, `collapse.toml` misses nothing at an amplification of 1.20, `slow-edge` passes 30 of 30, and a reduced `low-delay` (135 ms) misses
0 of 4,346,413 at an overhead of 2.226 against 2.244, in equal CPU time.

## Train or striping

Commit 10af584 has the striping variant, and daf8867 reverts it. Six families, seeds 100 to 119:

| Link test | Failed | Packets missed, of 15,261,186 | Mean overhead | `collapse.toml` |
|---|---|---|---|---|
| Train | 1 of 120 | 2 | 2.460 | Passes, amplification 1.203 |
| Striping | 6 of 120 | 9,128 | 2.505 | Fails, amplification 1.424 |

A stripe makes a cold upstream fetch media, so a search costs bandwidth along every chain that is tried. A train costs only the last link.
The comparison is not quite fair: this striping is simple. Its stripes overlap the current range, and its upstreams fetch with an open end.
The train's weaknesses remain: a policer with a large burst allowance passes it, so does a link with long bursts of loss, and two slow links do not add up.

## Hedging

90 scenarios of the hardest families:

| Variant | Failed |
|---|---|
| A hedge takes every missing packet in the last 40% of the margin (kept) | 9 |
| It takes only holes | 13 |
| No hedge | 15 |

Starting at 55% of the margin was worse than at 40%: the duplicates fill the paths that the repairs need.

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| Offers that assume an untested upstream is healthy | Path exploration, as in BGP: nodes moved to chains that were about to fail, and formed loops | `kUntested` outweighs every tested penalty |
| Penalties in link state | The order of preference changed with every report, and feeds moved for nothing | Link state says only up or down |
| A cold node passes a query to all upstreams; every join searches | Trains were 13% of the traffic on narrow paths. Overhead 1.51 | The best upstream first, all if its answer is late. 1.33 |
| A link is stuck after two round trips and a tenth of the delay | False alarms at 5% loss | Four repair rounds |
| A link is blamed for every hole that it does not advertise | The sender advertises only its oldest holes, so a fault upstream failed every link behind it | Only holes before the last advertised one count |
| Forgetting an offer that showed a loop | Two gateways chose each other every 3 ms | The offer stays until a newer one arrives |
| Discarding a link's train result when one feed starts a search | The feeds of one link invalidated each other's results | Each pull compares the result's time with its own start |
| A subscriber moves to its standby without a test | `join-then-kill-with-choked-standby.toml` fails | Only if the source has no supply |
| Taking the first offer that is better | A suspect upstream answers first, and the second move costs a round trip | Wait for a healthy candidate's answer, at most two round trips |

## The search itself collapsed

Every scenario above has at most four gateways per region and a few feeds. With 12 to 14 and 64 feeds, real processes collapsed: `weak-subscribers` under
`run` admitted nobody in three of three runs, at a backbone overhead of 19 to 35. On separate machines, 64 feeds that were off the air caused 5 to 8 Gbit/s of control traffic.
The simulator had passed the former, because it charges no CPU time for a review and its start is not slow.

"A query moves no media, so a wrong guess is free" was the wrong belief. Queries, offers, trains and hedges were bounded per link and per feed, and a node has links times feeds.
The off-air storm was a defect of the query limit: an upstream beyond it had no offer, so it looked untested and better than those that had answered "no supply".
Choosing it dropped another's query and offer, for ever.

Reproduced with 18 gateways, 24 feeds and 90 subscriptions. *Squeeze*: every gateway is limited to 80 Mbit/s, and to 12 for 2 s. *Off air*: all venues are cut for 7 s. One seed each:

| Change, added to those above | Squeeze: missed of 482,001 | Amplification | Off air: backbone overhead |
|---|---|---|---|
| None | 6,889 | 5.20 | 2.21 |
| A fixed set of considered upstreams; paced reviews, announcements and trains; backoff (not measured apart) | 4,483 | 4.04 | 1.24 |
| No hedge or cheap move on a node with more than four searching feeds | 28 | 2.37 | 1.25 |
| Balanced gateways; backoff in subscribers | 277 | 2.47 | 1.24 |

Hedges were the largest amplifier: each made a cold gateway fetch with an open end, and that one hedged in turn.

These bounds did not mend `weak-subscribers` under `run`: three more runs admitted nobody, at an overhead of 10 to 18. Its cause was older than range requests. A gateway forwards
another's link state to all that do not hear it directly, and at the start or under load that is nearly everybody: 42 × 41 × 40 messages per round, which keep the links down.
With two or three forwarders per version, and no other change, it passes three of three at an overhead of 1.19. The runs on separate machines, with 36 gateways, preceded this fix.

A link that was catching up was exempt from the loss check, so a new source with 50% loss stayed unnoticed, and its train passed on rate alone. Both now count loss.
The four `one-chain` families went from 6 to 11 failures on seeds 0 to 19, and from 15 to 8 on 119 fresh ones. The earlier code had been fitted to the first set.

## Result on fresh seeds

34 families, seeds 300,000 to 300,044, each build with its own lab:

| Build | Failed, of 1,530 | In `single-slow-edge`, `single-slight-choke` and `route-change` | In the others | Packets missed, of 150.8 million |
|---|---|---|---|---|
| 2641e3d | 38 | 25 | 13 | 147,259, of which 107,666 in one `route-change` |
| Range requests | 18 | 0 | 18 | 6,525 |

Slow links are solved. Scenarios with many simultaneous faults are no better than before.

## Hedges until the feed is on time

The bounded hedge above left 40 of 3,570 scenarios failing (seeds 300,000 to 300,104), 24 of them in four `one-chain` families. Their traces had one shape: a node
made three or four choices in turn, each defensible, and each cost a detection and a round trip. No rating can prevent that, because the next fault has not happened yet.
These seeds, and those up to 300,209, guided the work below. `one-chain-grey` and `one-chain-at-limits`, feeds of up to 12 Mbit/s:

| A late feed also pulls from | Failed, of 210 | Mean overhead |
|---|---|---|
| Every upstream, which stays rated as a spare | 26 | 7.9 |
| Every upstream, rated by its data, below 60% of the margin | 1 | 7.8 |
| The same below 45% | 0 | 6.0 |
| The best two, below 60% | 1 | 4.7 |
| The best one, below 60% | 1 | 4.1 |

The first row was a defect of the experiment: a live link gets no train, so it stayed untested and could never become the source. The gain is not from the number of
copies but from choosing the hedge again at every review, and from letting it run with an open end. Kept: one hedge below 60%, and one more per further fifth.
This gives up the sketch's invariant for late feeds.

The best variant failed 1 of 420. Each of the following rules then cost some of that, and the final one fails about 3% of these scenarios. They were kept because a
collapse of the whole network is worse than a miss in a scenario with ten faults.

| Rule | Without it | With it |
|---|---|---|
| A subscriber hedges only to a tested edge | `collapse.toml`: relay amplification 2.38 | 1.23 |
| Offers carry the chain's heartbeat | 18 gateways at 55 Mbit/s, one region cut for 1.7 s: 240 gateway moves during the cut | 1, but the network still collapsed afterwards, with 60,126 of 1,020,123 missed |
| A busy node says so, together with the gateways' uplink meter ([overload.md](overload.md)) | 60,126 missed; 3,597 with the meter alone | 1,114, and it recovers. Four seeds of the final code: 0 to 1,551 |
| No hedge on a feed that was just opened | On separate machines, 1,600 hedges in 27 s without a fault | Not measured apart |
| An edge hides its own failover, and guesses a peer whose offer is untested | A gateway crash with 3,000 subscriptions: 345 of them moved, with 1,296 dials | 1 and 6 |

In that cut, 47 packets are missed if no node ever searches, 707 if only gateways do, and 12,510 if only edges and subscribers do.

| Attempt | Result |
|---|---|
| Comparing the offered heartbeat with the first missing packet | One old hole made every stale offer look new. The node's own heartbeat is the reference |
| Requiring that proof for a guess after the source went down | An edge waited for its second gateway to fetch the feed, and its subscribers began to search |
| Ending a hedge when the margin falls below its fetch time | It cancelled the only request that was about to arrive |
| Keeping a running hedge on a narrow path | `dead-gateway-on-narrow-path` failed 6 of 12 seeds, against 1 of 24 |
| Keeping the fault's start time while the fault comes and goes | Overloaded nodes moved |
| Dropping the wait for offers that were sent after the fault | `choked-ingest` failed 3 of 12 seeds, against 1 |
| Waiting for a healthy candidate's answer before a move to a suspect one | No effect beside hedges, so it was removed |
| Never searching while two reachable edges lack supply | A third edge may be healthy. The search now waits only until the feed is late |

## What is not solved

- **Two full-size scenarios got worse under `run`,** and the cause is not traced. `weak-subscribers` passed three of three at 6bceb5b and none at eba1931; in the worst run
  gateways took 895 CPU seconds and delivery stopped before the first fault. `thousand-nodes` passed two of two at 85048f5 and none of three at eba1931. Neither was run between the changes
  above, and the simulator charges no CPU time for reviews. Suspects: the hedges, the announcements of heartbeats and `is_busy`, detours that are now spread over all gateways
  ([fan-out.md](fan-out.md)), and three link-state forwarders in place of two at 42 gateways. A 7 s copy of `weak-subscribers` did not collapse.
- **Size.** The goal was half the lines and a quarter of the constants of upstream selection. Before the hedges, it had gone from 3,199 lines and 71 constants to 2,938 and 53,
  counted with `wc -l` and by `constexpr` definitions, and it has grown since. Fractions of the delay and the timeout stand inline and are not counted.
- **A subscriber with a lossy line** still tries other edges. With 40% loss for 30% of the subscribers, relay amplification is 1.9.
- **Narrow paths** have no hedge, and keep one bit of special treatment. Without it, the overlap of moves fills the paths.
- **Path measurements** are not shared within a region. Above 12 gateways, idle links are probed less often instead.
- **Series of faults.** [lab-rules.md](lab-rules.md#scenario-families) has the rates. No proof exists that these scenarios cannot be met.
