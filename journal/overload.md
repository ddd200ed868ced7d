# Shedding load

[slack-scheduler.md](slack-scheduler.md) has replaced the order of the links and the size of a cut that this entry describes.

## Problem

Every reaction to a lag added load: smaller batches, more timers, copies, and more wake-ups after one socket overflow. Links were
served in turn, so a shortage of 20% made all subscribers of an edge miss packets. `scenarios/small/small-cpu-shortage.toml`
missed 411,771 packets. [simulated-cpu.md](simulated-cpu.md) describes the cost model that shows this.

[Admission](admission-rules.md#overload) and [the protocol](link-protocol.md#overload) state the result.

## CPU time

Each row adds to those above it, on `small-cpu-shortage.toml`, which allows 50% of the subscriptions to be suspended. The rows from
the third on include the range scheduler.

| Change | Missed | Most suspended |
|---|---|---|
| Constant cost, strict priority, and shedding what a late worker does not serve | 37,656 | 80% |
| A worker reads for at most 20 ms, and then sends as many packets as it has read | 0 | 85% |
| A poll that is overdue on a busy worker continues a busy period | 0 | 83% |
| Overloaded edges are no target for a failover, and a suspended subscriber stays with an edge that answers | 0 to 55 (5 seeds) | 76 to 84% |
| Moves, resumptions and repair claims pay for opening a feed | 0 to 222 (5 seeds) | 38 to 66% |
| A late worker guarantees no catch-up, discounts bursts of input, and probes waiting links every tick | 0 to 204 (10 seeds) | 37 to 63% |
| Cuts after the first start at 15% | 0 to 26 (20 seeds) | 35 to 60%; 17 seeds below 50% |
| A suspended subscription takes spare capacity until its packets run out | 0 to 57 (20 seeds) | 19 seeds below 50% |

The last change matters most for short shortages. With four of 0.6 to 1.8 s, the most subscriptions suspended fell from
33% to 0.2%, in the mean of ten seeds. The longest uses up the margin of the newest; `short-cpu-shortages.toml` has the other three, and suspends nobody in
19 of 20 seeds. Resuming up to a utilization of 96% in place of 90% gained nothing.

What went wrong on the way:

- Lateness was first defined as a queue that never empties. With few links, each poll empties the queue and the next tick is
  simply overdue, so an overload of 20% went unnoticed for a second.
- The main loss was never the output, but the input. A received packet costs about as much as eight sent ones. Subscribers that swapped
  between two overloaded edges opened every feed on both, and left a third of the time for sending.
- A guarantee with 250 ms of burst credit is fair in turn-taking, and not in strict priority: the credit of all links comes out of the last
  few, which starved for over a second while the worker sent more than its load. A late worker therefore guarantees 1.05 times
  the rate with one tick of credit, and not 1.25 times.
- A slow gateway looks healthy as soon as its peers have left, and they returned after 2 s. `small-slow-hosts.toml` missed packets in 23 of 200
  seeds. An upstream that reported an overload is now held down for six delays.
- An interruption of the feeds halves the utilization, and resumed everybody. Resumption now uses the rate that is really sent.
- The estimate of the room extrapolates through the origin, fixed costs included. It is too low, and converges in a few steps. A model with
  a cost per feed would be faster, but overshoots eightfold on a host without segmentation offload.

## Spreading a short shortage

`final-match.toml` suspended 7.8% of its subscriptions and missed 5,666 packets on a machine that was 60% busy on average. Its edges
have one worker. For 2 s after the crashes, those ran 65 to 75% of the time and waited for a core for another 20 to 30%. The
deficit was about 0.2 s per subscription, of 2.3 s of margin, but strict priority put all of it on the newest, which have 1.4 s.

The logs of `small-cpu-shortage.toml` showed a second fault. Subscribers of a late edge failed over by themselves, which bypasses the
sibling's room. They opened two feeds there, its input quadrupled, and seven cuts took it from 109 to 4 Mbit/s.

| Version | `small-cpu-shortage`, 30 seeds: failed | Most suspended, mean and worst |
|---|---|---|
| Strict priority after one tick; bounded cuts after 300 ms | 3 | 39%, 69% |
| A virtual clock per link, and rank only beyond four ticks; one cut; subscribers wait for it | 0 | 36%, 39% |

The three parts were not measured separately: equal lag makes all subscribers fail over at once unless they wait. They replaced the
discount for bursts of input, the three bounds on a cut, the separate guarantee of a late worker and the state *moving*.

- With that order, 5 of 40 other seeds missed packets on served links. A link that waited for its own rate limit had its lag reset, and got one
  batch per round of the queue. Two guesses before that, a guarantee above the rate of an overload and an excess queue that was not
  reconsidered, were faults too, but left 3 to 5 of 40. With the lag kept, and subscribers that leave an overloaded edge after an accepted move, 0 of 80 fail.
- Ordering by whole ticks, to keep the links of a feed together in the cache, with 32 batches per poll, gained nothing on real processes
  (55% suspended both ways), and failed 3 of 40 seeds against 1.
- Charging newly opened feeds against the room until the utilization shows them gained nothing: 5 against 6 of 25 seeds failed in
  `edge-crash-on-busy-edges.toml` with a `media_cost_factor` of 165, where the remaining edges are full.
- A gateway that is throttled while idle is 75 to 90% busy and never late, so it looked like the best spare. It now extrapolates its
  utilization to one more stream.

## The cost of the lab's throttle

On real processes an edge at 80% of its CPU time sustained under 50% of its subscriptions, against 65% in the simulator. A profile showed that
SIGSTOP and SIGCONT cost its four idle threads 10.6% of the quota, and the worker about 6%. Quota that remained after an early stop was lost
as well. Beside 16 idle threads, a busy one got 1.8% of a core where 10% were set. The lab now credits each idle thread with the median cost of
a stop, and the busy one gets 9.2 to 9.8% beside five. This makes `throttle_cpu` milder than it was, and closer to its definition. A fixed
credit of 150 µs left 5 to 6%, and crediting each thread's own time would have let one work for free.

The checker counted a suspension packet by packet, on the thread that had to release the keyframe at which hundreds of subscriptions
resume. That made those releases 20 ms late.

## Uplink

| Rule for starting an experiment | Result |
|---|---|
| Over 8% loss on 30% of the links, in one window | An edge that flaps is taken for a full uplink, because the loss "ends" after the cut: 22 of 40 seeds failed |
| The loss must last for three reviews | 0 of 40 |
| At least four links | One joiner on a narrow last mile no longer suspends the other three subscribers of its edge |
| At least four sites, and over 60% of them | A cut also ends the loss of slow last miles, so one policed site, or the weak sixth of `weak-subscribers.toml`, made edges shed healthy subscriptions. That no longer happens with 30% weak (5 seeds). A full uplink is noticed later: `uplink-shortage.toml` misses packets in 7 of 40 seeds, against 3 |

Loss is reported late, because a full queue drops the progress messages too. The first measurement once said 15% where 60% were lost, and
comparing it with the second dismissed a full uplink as random loss. So only the third is compared with the second.

Only load can show that capacity has returned, so suspended subscriptions are the probe. When newcomers could be too, every
probe admitted more of them, and up to 58% were suspended. They now wait 3 s. Returning to the last confirmed rate after a probe, and not to
an estimate from loss, raised the packets on time at 300% load from 79–83% to 80–92% of the capacity.

Probing with duplicates, and measuring the dispersion of a tick's burst, were considered and not built: the first loads narrow last miles,
and the second depends on the receivers' scheduling.

On a cluster with two weak sites of eight, all edges of a region cut themselves again and again. The weak sites kept the run of lossy reviews
going until every other site had lost a burst, and their loss then prolonged each experiment.

| Change, each added to those above | Failed seeds: weak sites | `uplink-shortage` | Surge of 2 s on a fifth of `uplink_mbps`: lost by existing subscribers |
|---|---|---|---|
| None | 16 of 20 | 4 of 30 | 15,155 in 20 seeds |
| Mean loss without the worst 40% of the sites; the order of a tick rotates | 0 of 20 | 2 of 20 | 20,897 in 20 |
| Cut to the last load without loss | | 5 of 20 | 11,530 in 20 |
| Compare with the experiment's largest loss, not its last; count padded probes | 0 of 30 | 3 of 30 | 1,158 in 30 |
| Common loss makes the edge full at once, which shortens its trains (chosen) | | 2 of 30 | 5,449, in 4 of 30 |

The differences in the last two rows are within the variation between seeds. Reported loss is about two thirds of the real one. Multiplying it by
1.5 failed 1 of 50 seeds of `uplink-shortage.toml`, but left the limit 18% below the real rate where the reports are exact.

With the same meter on gateways, 18 gateways limited to 55 Mbit/s missed 3,597 packets after a cut of 1.7 s, against 36,228. Four gateways with eight
edges failed 1 of 10 seeds against 5. Three gateways with only three peers each, which is too few to measure reliably, failed 3 of 10 against 0.

## Policed sites

On a cluster with a sixth of the client machines policed, edges suspended subscriptions 2,315 times, 2,179 of them on those machines.
Edges fell from over 1,000 to about 150 Mbit/s and stayed there with about six subscriptions. The meter had three faults:

- A worker without loss listed no links, so the healthy sites on it were not counted.
- The mean without the worst 40% is high once half of the sites are weak. Healthy subscribers leave a limited edge, so that share rises.
- The size of a cut came from the loss of all sites, weak ones included.

`policed-sites-on-several-workers.toml` reproduces the suspensions. Each row adds to those above it, and counts failed seeds.

| Change | 33% policed | 55% policed | `uplink-shortage` | `ruined-access-recovers` |
|---|---|---|---|---|
| None | 9 of 10 | 10 of 10 | 2 of 90 | 24 of 90 |
| All workers list their links; sites with lasting loss of their own are ignored | 3 of 30 | 28 of 30 | 1 of 30 | 8 of 30 |
| Common loss is at most four times the lower quartile; weak sites count again when all lose | 0 of 30 | 3 of 30 | 4 of 90 | 31 of 90 |
| During an experiment, no reclassification and no bound by the quartile | 0 of 30 | 3 of 30 | 4 of 90 | 27 of 90 |
| No shedding just after a lifted experiment, or for a halved loss after recent foreign loss (chosen) | 0 of 30 | 3 of 30 | 2 of 90 | 18 of 90 |

Classification alone is too slow: it takes a second, and an experiment starts sooner. The quartile alone would confirm experiments,
because a path reports no loss until it is paced or queues. `uplink-shortage` missed 1,495 packets in the 90 seeds, against 158 before.
The cluster run was not repeated. Its first cuts came when a minority of the sites was policed, so some of that loss may have been real.

`ruined-access-recovers` has 50% loss at every site. It fails mostly when that loss ends during an edge's first experiment, and missed
186,448 packets in the 90 seeds, against 118,941 before. The last row fixes two other causes: the workers' reports
from under a lifted limit counted as an overload, and a repeated experiment was confirmed by the end of the foreign loss.

## Copies for lagging packets

Without any, `join-behind-restarted-gateway.toml` missed packets in 12 of 60 seeds. Ending a relay's ticks at a low margin made that 8, copies of small
repairs 11, and both 6. Unbounded copies and parity without ticks made it 0. Copies within 5% of the link's load, with ticks (chosen), make it 5.

## Not solved

- A surge on an overstated uplink is noticed after about a second. The subscriptions that it has added miss packets before they are
  suspended, and in a few seeds older ones do.
- Loss at every site that ends during an experiment is taken for the uplink's.
- Control messages still share worker 0's socket with the media from upstream.
- When one machine runs every tier and has too few cores, gateways and ingests starve too, and suspending subscriptions relieves them
  only once a feed has none left. With every relay at 70% for 10 s, 5 to 30% of the packets arrive in the simulator, and all from 2.4 s after its end.
