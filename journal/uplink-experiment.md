# Telling a full uplink from policed sites

## Problem

An edge that sees loss at most sites limits its rate, and takes the end of the loss as proof that its uplink was full. But an equal
cut also ends the loss behind per-site policers. Six constants tried to notice that afterwards, from the loss that returns once shedding
has begun. By then subscriptions had been suspended with a false `uplink_saturated`.

## Method

400 generated scenarios under `simulate`, with 24 to 60 subscriptions on two or three edges, delays of 1.5 to 4 s, and 72.3 million packets:
160 with short uplinks, 160 with 50 to 100% of the sites policed, and 80 with short uplinks and 15 or 30% policed. They guided the choice,
so they flatter it. Cells give the failed scenarios and the missed packets. The checker counts a needless suspension as missed.

| Each row adds to those above it | Short uplinks | Policed | Both |
|---|---|---|---|
| Before | 23; 30,568 | 59; 23,000 | 41; 115,667 |
| The experiment serves by rank, and the six constants go. Every link reports while there is loss. The floor of a measured uplink is 3/8 of the delay, not 1/2 | 28; 29,039 | 23; 8,905 | 36; 70,064 |
| Only sites with current reports are evidence | 25; 30,818 | 21; 30,852 | 34; 78,222 |
| Only packets sent after a cut count, so a step takes 300 ms, not 500 | 20; 21,199 | 32; 5,306 | 26; 39,779 |
| Halved loss no longer confirms a limit | 25; 23,251 | 15; 6,939 | 29; 43,657 |
| Growth accelerates above the measured rate | 24; 22,644 | 15; 4,131 | 25; 31,398 |
| An experiment starves nobody into a suspension, and one without media confirms nothing | 24; 22,196 | 13; 4,008 | 25; 31,304 |
| All links report only while most have loss, or the uplink is measured | 25; 25,629 | 16; 3,612 | 29; 28,792 |
| A confirmation needs reports on half of the packets | 25; 25,371 | 12; 3,209 | 30; 29,129 |
| And no more than ordinary loss at all sites that are not weak together | 26; 25,429 | 9; 2,751 | 32; 47,338 |

On the first half of the scenarios, rank order alone took the policed failures from 31 to 10 of 80, and the short uplinks' from 10 to 14:
the last subscriptions get nothing while the experiment lasts. The shorter steps win that back. So short uplinks alone are no better than before:
`uplink-shortage` fails 5 of 36 fresh seeds in both versions.

## What failed

- Exact windows without the rule on evidence: 99 policed scenarios failed. Links that waited for their turn reported no loss, which confirmed the limit.
- Estimating the rate from the best sites' loss: fewer suspensions, but twice the misses with both faults.
- Giving up after one cut: 51 policed failures, because the next experiment began at once.
- A floor of a quarter of the delay: probing loses up to 20% of the packets, and three repair rounds are then too few.
- Letting paced links overdraw the uplink during an experiment: 9 policed failures, but up to 44,845 misses in `policed-sites-during-shortage`.

## Reference sites and the relapse test

The rule above still took the end of the loss as proof. Traces showed four other ways in which loss ends: the served links do not
reach their rate, a site with several feeds gets only some of them, the fault ends, and the media ends. The experiment is now
controlled. *Reference sites*, a quarter by hash and the same on all edges, are sent their whole rate throughout, and only the traffic of
the others changes. A reference site must first receive its declared rate, and then lose packets again without the limit.

560 other generated scenarios have 1, 2 or 4 workers, up to four feeds per site, policers at 0.3 to 1.2 times the demand, and faults of
0.4 to 12 s. They also guided the choice. Cells give the failed scenarios and the missed packets, of 48.5 and 46.9 million.

| | 280 policed | Of those, failed on a false `uplink_saturated` | 280 short uplinks |
|---|---|---|---|
| Before | 29; 30,062 | 12 | 44; 41,270 |
| Reference sites without the relapse test | 25; 31,228 | 15 | 51; 64,409 |
| With it, once the common loss has ended | 9; 988 | 0 | 68; 60,585 |
| With it, once one site of an eighth has recovered | 14; 3,278 | 3 | 52; 37,465 |
| The same with most of those sites | 9; 642 | 0 | 63; 92,198 |
| One site of a quarter, against its declared rate | 19; 1,116 | 0 | 57; 49,138 |
| And half the growth near the confirmed rate | 19; 1,260 | 1 | 57; 54,306 |
| And rates on the receiver's clock, from 12 packets on (chosen) | 18; 1,223 | 0 | 65; 67,737 |
| The same from 24 packets on | 18; 1,311 | 0 | 67; 85,276 |

The price is 0.3 s more until a true shortage is confirmed. Subscriptions that would have been suspended by then report a gap first.
`most-sites-policed` passes 72 of 72 runs with six different hashes.

The slower growth ends the single misses in `uplink-shortage`, where a probe overshot by half while the links were at their floor.
Policers just below a slow feed's rate may still pass the test by chance: it rests on a few dozen packets there.

- A relapse window of 100 ms without settling: 4 false confirmations.
- Resuming only within the limit of two windows ago: no fewer failures, and later recovery.
- Forgetting the paths' congestion at each cut: 48 of 160 short uplinks failed, not 26. Unpaced links overflow the queue, and their loss is not sampled.
- Comparing with the feed's measured rate: false confirmations in a fifth of the runs of `most-sites-policed`, all after the feed's end.
- Hashing the certificate's serial: simulations were no longer deterministic, because serials are random.

## Sites on several edges

A run on [separate machines](namespaces.md) had a false confirmation that no scenario above could show: few sites, each with eight feeds on three edges.
There a reference site's load changes by itself, as it suspends feeds and other edges send less. Of 48 such simulations, these had an edge that declared an overload:

| Each row adds to those above it | |
|---|---|
| The design above | 20 |
| Each failed experiment of the last minute asks for one more recovery and relapse | 11 |
| A site that limits its own rate by credit is no evidence | 3 |
| A reference site that is not common to all edges needs two passes, and a refuted limit ends the worker's busy period | 1 |
| A recovery needs reports on half of the site's packets | 0, and 1 of 48 with fresh seeds |

With the first three changes and one that was dropped, the 280 short uplinks failed 71 times and missed 88,152 packets. They were not run on the final rule.
An edge cannot hold a site's other traffic constant. The site could report its total rate, which would remove that guess.

## Probes to a gateway

This replaces the reference sites, the pauses and the repeated tests.

The site's total rate would not have helped: the sites that failed on separate machines had a process per feed, and none of those knows the total.
With token-bucket policers and such sites in the simulator, 3 of 250 scenarios had a false `uplink_saturated`. In each, one site recovered by chance, in a window of a few dozen packets.
The experiment also failed the other way. An edge with 8 to 20 sites often confirmed a true shortage only after 1.8 s, or not at all, while the paused subscriptions used up their margin.

| Option | Verdict |
|---|---|
| A site that stays free of loss refutes a full uplink | Not kept. It needs 1.5 s of evidence, and says nothing if all sites are policed |
| A limit must not be below what the uplink delivers without it | Not kept. It refutes two of the three cases, but the rates of 200 ms vary by a third, and the pauses remain |
| The delay of the edge's reports to its gateways | Not built. Bursts queue in a healthy uplink too, and a policed one has no queue |
| **The loss of probes to a gateway** | Chosen. They pass the uplink and no last mile |

An edge probes only while its sites lose over 8%: every 8 ms behind its media, and every 50 ms once 64 probes have arrived. Three lost probes of the last 32 permit a cut.
The cut applies to all links alike, and is confirmed when the loss ends. A gateway has no such peer, and keeps the test that the loss returns.

The seeds guided no constant of the probes. The scenarios have 24 to 160 subscriptions on two or three edges, and delays of 1.5 to 4 s. Cells give the failed scenarios and the missed packets.

| | Before | After |
|---|---|---|
| 100 with short uplinks | 46; 75,512 | 32; 35,348 |
| 100 with 60 to 100% of the sites policed | 3; 349 | 0 |
| 150 with most sites policed, and their feeds on several edges | 5; 1,151 | 1; 45 |
| Of those 250, with a false `uplink_saturated` | 3 | 0 |

Two further changes were not kept:

- Taking the probes' loss as common loss while a limit holds: 33 short uplinks failed.
- Serving by rank during the cut, together with that: 39 failed. A surge on an overstated uplink cost existing subscribers packets in 1 of 16 seeds with rank order, 2 of 12 without, and 0 of 12 before the probes.

## Not solved

The first of these has since been [fixed](bugs/shaper-and-egress-cap.md).

- A bottleneck between an edge and all its sites that the way to its gateways does not pass, such as a limit on only the traffic that leaves a data centre, is not measured any more. The edge then sheds nothing, and all its sites have gaps.
  `uplink_mbps` has to name that limit. To the edge it looks exactly like a policer at every site.
- Loss on the way to every gateway, together with policers at most sites, looks like a full uplink.
- On a full uplink, one link had no repairs for 1.5 s while its paced batches arrived. Its progress messages were probably lost.
- Loss is reported up to 0.7 s late, and the first cut is often too high. With a delay of 1.5 s that can outlast the slack.
