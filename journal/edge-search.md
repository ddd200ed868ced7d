# A subscriber's search for an edge

## Problem

The paced search of `cpu-shortage.md` stopped the redial storms, but `two-edges-fail-after-cut.toml` then missed packets
in 8 of 12 seeds, and three limits in `failover_test.cpp` had been loosened for it: 220 to 260 ms, 900 to 1,300 ms and
5,400 to 5,600 ms. It counted dials, and a cut used them up although they had cost no edge anything. After the cut it
dialled one edge a second, often a dead one.

## Steps

The measure is a generated family of simulations: 2 to 20 edges, delays of 1 to 4 s, 0.5 to 35 Mbit/s, access round trips
of 5 to 120 ms with up to 5% loss. Most begin with a cut of up to 24 s or a stall of all edges. Up to all edges but one then
fail within one delay. Each row adds to those above it. The changes within a row were not measured one by one, and other
parts of the protocol changed meanwhile.

| Change | Failed of 400 |
|---|---|
| None | 62 |
| A dial stops at its cookie. Several such probes run at once, and only handshakes are rate limited. The standby's replies refresh the candidates | 41 |
| The next edge goes live at once, and is not asked for the remainder of a blackout. An outage is no round trip sample. A probe that times out is replaced at once | 24 |
| Directories name no edge whose report is overdue. After a late answer of the standby, the primary gets 60 ms more | 17 |
| An edge that failed earlier gets no new timeout. A link is restarted when its edge answers a claim. An edge that the directory names is probed anew | 13 |

The remainder of a blackout was the surprise. Its expired packets made the margin in the pull zero, so the second edge split
the backlog again, at a later point, and deferred packets that were owed.

| Variants not used for tuning | Failed at `939a1ac` | Failed now | Missed now, of packets checked |
|---|---|---|---|
| 600 of that family | 93 | 30 | 11,755 of 63,602,412 (166,778 before) |
| 150 in which all edges are down and one returns | 84 | 3 | 659 of 15,452,338 (116,264 before) |

The original scenario passes seeds 1 to 40, and the three limits are restored. The first needed the standby to be asked a
round trip before the primary's timeout.

## Cost in a storm

2,000 simulated subscriptions at 3% access loss, in the 8 s from the fault on; one run each, from `939a1ac` to now. Datagrams
are the control and handshake datagrams to and from subscribers.

| Fault | TLS handshakes | Datagrams | In the busiest second |
|---|---|---|---|
| None | 0 to 0 | 286,384 to 286,382 | 37,078 to 37,092 |
| All edges pause for 250 ms | 0 to 0 | 295,837 to 297,584 | 44,174 to 45,947 |
| For 480 ms | 1,446 to 500 | 345,324 to 330,055 | 85,048 to 78,311 |
| For 800 ms | 5,595 to 480 | 447,276 to 387,160 | 184,183 to 119,960 |
| For 3 s | 13,320 to 4,128 | 920,163 to 726,173 | 263,254 to 198,794 |
| Five times for 900 ms | 22,094 to 3,831 | 1,057,436 to 1,042,553 | 267,604 to 201,428 |
| 1 of 6 edges is killed | 697 to 699 | 307,309 to 307,490 | 42,661 to 42,321 |
| 15 of 60 | 1,082 to 1,045 | 320,377 to 318,456 | 48,243 to 47,458 |
| 3 of 6 | 2,210 to 2,035 | 358,149 to 349,644 | 63,570 to 59,599 |

## What failed

- **Renewing the pulls at every claim reply on an unhealthy link,** together with a round trip estimate that stalls no
  longer inflate, raised the control datagrams of the five pauses from 733,000 to 867,000. The inflated estimate had been an
  accidental backoff. Claims now back off sooner, and only a long silence restarts a link.
- **Dropping the failed edge without a penalty.** At short delays it stayed the standby, and 32 of 100 seeds of
  `failed-edge-as-standby.toml` failed. With the penalty, none does.
- **An edge that does not hear the subscriber looked healthy** once its pull was dropped, because an idle link has a longer
  echo timeout. Keeping it failed took `third-edge.toml` from 11 to 4 of 300 seeds (16 at `939a1ac`). Also ignoring
  penalized edges as alternatives gained nothing, and was not kept.

## Still failing

- 26 of the 30 have an access round trip of 80 or 120 ms, and 29 follow a blackout. Senders resume with two fifths of the
  delay as margin and regain it slowly, while a double failure takes a failure timeout, a response timeout and three round
  trips. A later split of the backlog was not tried.
- In a long outage three edges are probed at a time, and gateways that are silent too are dialled only every 4 to 8 s. If
  just those three are down when a cut ends, the search takes another second or more.
- At a delay of 1 s, the only returning edge of 12 or 20 can be found too late.

## A revoked subscriber never gave up

An edge that refuses a certificate still answers probes, so the search kept waiting for its next handshake and never asked the
gateways, whose refusal alone is final. An edge's refusal now starts a directory request.

## Two impaired edges

Variants of the shipped scenarios showed a gap that the sweep had not. With `impair` or `flap` on half of a region's edges,
a quarter of the subscribers have two bad edges. Both answer claims, so the subscriber assumed a blackout and stayed.
`StarvationDetector` now starts the search. The measure is seeds 0 to 209 of the `impaired-edges` family; after the first
row, only the 80 seeds whose kind of fault had failed were run.

| Change | Failed | Packets missed |
|---|---|---|
| None | 46 | 195,997 |
| A gradual search while starved | 5 | 4,566 |
| A search without any pacing | 1 | 389 |
| Unpaced probes, and a burst of four handshakes | 3 | 2,002 |
| Of eight | 1 | 413 |
| Only margin that is lost while an impaired edge is heard counts | 5 | 2,262 |
| A queue of 15 ms is an impairment too | 1 | 1,043 |

The last two rows are for the cost. Handshakes with edges, of 100 subscriptions in the 7 s from the fault on, one run each:

| Fault | Before | Fifth row | Last row |
|---|---|---|---|
| None | 0 | 0 | 0 |
| 3 of 6 edges are killed | 142 | 143 | 143 |
| All edges pause for 0.8 s | 18 | 20 | 19 |
| For 3 s | 0 | 31 | 31 |
| Five times for 0.9 s | 8 | 142 | 52 |
| For 200 of every 300 ms | 91 | 445 | 175 |
| All gateways pause for 1.3 s | 27 | 184 | 48 |
| 50% loss on all access links | 439 | 907 | 904 |

Long or repeated stalls therefore cost more handshakes than before. Simulated edges never report saturation, which stops
this search on real ones.

## A silent standby

After a double failure the search waited a response timeout for the standby's answer, up to 330 ms, whatever the margin.
Of seeds 0 to 599 of the `failed-edges` family, a new generator, 28 failed. Limiting the wait to an eighth of the margin
gave 24. Asking the standby before the primary's timeout at every delay, not only with spare time, took a later version
from 24 to 18. On seeds 600 to 899, which guided nothing, the gain is within the noise: 13 failed before and 12
now. `third-edge.toml` fails in 1 of 300 variants, and failed in 0 of 150 before.

`search_primary` still skips the directory while a handshake waits for its token. An edge has answered by then, and further
candidates would wait behind it at the price of a gateway handshake each.

## Second handshakes in a join

With 60 ms of jitter on gateways and edges in place of busy cores, 1,506 joins dialled 2,260 gateways. Waiting 300 ms after
a cookie made that 1,506, and the answer's p99 went from 754 to 741 ms. Dials of edges hardly changed (3,105 to 3,099).

## Pacing at a small margin

The search is paced whenever the delay holds 16 round trips, even if a blackout or an earlier failover has used most of it. Every
scenario of `failed-edges` has a healthy path: six round trips take at most 744 ms, of 800 at the shortest delay. Seeds 0 to 1,499:

| With a margin below 16 round trips, and no saturated edge | Failed | Packets missed of 62,668,025 |
|---|---|---|
| No change | 58 | 13,424 |
| Unpaced probes, as when starved | 50 | 6,552 |
| The same, and the directory is asked at once | 43 | 4,608 |
| Committed and reverted: no pacing, as with a short delay | 36 | 6,359 |
| The same, and the next standby is dialled at once | 34 | 6,299 |
| No pacing, and 16 remembered edges in place of 8 | 41 | 6,354 |

At a round trip of 40 ms this applied below 640 ms of margin, and not in a gap. With it (`9071a24`), the one real run of `thousand-nodes.toml`
collapsed after its gateway crashes: it missed 16.8 of 23.0 million packets, and the subscribers took twice their usual CPU time. The runs just before
the change and after its revert did not. A storm of searches is the inferred cause, which the simulator cannot show, because it charges no CPU time.

In seed 131 of `impaired-edges`, both edges lose the feed to their own small MTU. They report no packets that the subscriber lacks, so it
assumes a fault upstream until their probes show the MTU, 2 s later. An edge would have to report its impaired inbound links.

## With the range scheduler

`failed-edges` failed 25 of seeds 0 to 259. The logs showed three broken invariants.

- **The backoff outlasted the margin.** When a cut ended, a subscriber with a short delay continued all its answered probes
  at once. That used up its six prompt handshakes, and the next failure waited for seconds (seeds 273 and 363). Now an
  attempt is two handshakes at every delay.
- **A search ended with its first connection,** and cancelled a second handshake that was a millisecond from completing
  (seed 75). Now it goes on until there is a standby.
- **What a directory named waited** for an overdue probe to give way, and then for a probe of its own (seed 23). Now its
  first edge is dialled at once, and a second search within the delay asks it without a pause.

In `impaired-edges`, a standby that had once reported saturation suppressed the search for up to 5 s (seed 65). Now only
the primary edge's report counts. Seeds 45, 65 and 83 went from 1,094 missed packets to 88, and still fail.

| `failed-edges`, 400 seeds each | Failed | Packets missed |
|---|---|---|
| Seeds from 20,000, which guided nothing: before | 27 | 22,061 of 15,616,869 |
| After, on a tree that was a few commits newer | 15 | 8,338 |
| Seeds from 0, with a prototype of two scheduler changes and faster pacing of a deferred backlog | 33 | 22,590 of 17,898,502 |
| That, and only: an unanswered probe gives way after one retransmission delay | 30 | 20,582 |
| Only: the directory is asked after one retransmission delay (dropped: a stall of 600 ms costs each subscriber a handshake) | 32 | 19,608 |
| Only: the standby is replaced within an eighth of the delay (dropped for half: a stall of 350 ms causes dials) | 25 | 17,178 |
| Only: the directory's first edge is dialled | 32 | 20,015 |

`impaired-edges` passed seeds 20,000 to 20,167 before and after.

What failed:

- Keeping answered probes after a search. Their answers were stale by the next failure, and five stalls cost 700 handshakes
  per 100 subscribers.
- Continuing for a standby after every search. Five stalls of 900 ms then raised the edges' handshake datagrams for 1,000
  subscribers from 7,213 to 11,185, joins included. Continuing only after a search that needed a handshake gives 7,566.
- Searching for a standby at once after every failover, and handshakes without turns: 26 and 31 failures against 23.
- Waiting one retransmission delay before the first probes. A stall of 350 ms then causes no probe, but 26 seeds fail against
  21, and a double failure takes 660 ms.

### What remains

In the failures that were traced, two or more edges fail in a row, each while it is the subscriber's source, mostly just
after a blackout. The subscriber cannot tell a dead edge from a silent one in less than the failure timeout T, a tenth of
the delay. A standby then needs a round trip R to deliver, and an unconnected edge two more. In seed 370, T is 100 ms and R
is 120 ms, so two such failures take up to 2 (T + 3 R) = 920 ms of a delay of 1 s, before any repair.

A protocol that pulls each packet from one edge loses to enough such failures, whichever edges it picks. That is no proof
for these seeds: their access links are unlimited, so pulling from all 12 or 20 edges at once would meet them, at that multiple
of the traffic. The seeds that were checked have a healthy path, and they count as failures.

## A short stall of all edges

A stall of 350 ms (delay 2.5 s, T = 250 ms, round trip 30 ms) cost 100 subscribers 553 probes, 46 handshakes and 37 moves, where
`2641e3d` had none. `Failover.ShortStallOfAllEdgesCausesNoDialsAndFewFailovers` did not see this: its fake host stands in for
the scheduler. The trace showed all edges answering at the same instant, and the subscriber acting on whichever datagram it read first.

- **Handshakes.** Only a late answer to a probe gave the connected edges time. A probe that was sent just before the stall ended
  is answered promptly. Now that answer defers handshakes by 30 ms, if claims are unanswered and no recent attempt has used the spare time.
- **Moves.** A source that was down was left at once, even for a standby that had been silent just as long. Now the scheduler
  records the sources that were silent with it, and moves to one of them only after T/4. A standby that answers its query in time
  is used at once, as before.

Handshakes started / moves of 100 subscribers, from the stall to the end of the run, one run each:

| Stall | `2641e3d` | Before | Only the search | Only the scheduler | Both |
|---|---|---|---|---|---|
| 300 ms | 0 / 0 | 0 / 38 | | | 0 / 1 |
| 350 ms | 0 / 0 | 46 / 37 | 0 / 37 | 40 / 0 | 0 / 0 |
| 400 ms | 0 / 38 | 117 / 38 | 0 / 38 | 105 / 0 | 0 / 0 |
| 480 ms | 0 / 38 | 0 / 12 | | | 0 / 0 |
| 600 ms | 29 / 38 | 0 / 1 | | | 0 / 1 |
| 800 ms | 5 / 39 | 111 / 7 | | | 111 / 7 |
| 1.2 s | 114 / 35 | 178 / 59 | | | 178 / 59 |

The probes remain: 548 at 350 ms, and 118 in place of 29 at 300 ms. Seeds 0 to 399 of `failed-edges` fail 21 times before and after,
and miss 6,623 and 5,526 of 17,898,502 packets.

A wait of 60 ms after a prompt answer gave the same counts, but a double failure then took 620 ms, and `Failover.NeedsNoDirectory`
allows 600. An edge counts an abandoned handshake only after 5 s, so a test that read the counters after 3 s passed without the fix.

Longer stalls have other causes, which remain. At 1.2 s, 100 of the handshakes are with a directory, and the moves come more than a second
after the stall, when the source's link is rated failing or suspect.
