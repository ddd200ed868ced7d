# Placement, the regional budget and failover

The figures come from the fake region of `tests/routing/fake_region.h` (virtual time, 40 ms round trip), with one
mechanism removed at a time and seeds 1 to 3 or 1 to 5.

## Who gives away the last capacity

The budget is regional, edges admit, and several gateways direct subscribers independently. Admitting too many loses the
reserve for an edge failure; admitting too few refuses people who would have fitted.

| Option | Admitted of 600, with room for 240 | Verdict |
|---|---|---|
| Each directory checks reported load plus its own placements; edges check only themselves | 340, 340, 340 in a simultaneous burst; 250, 250, 241 over 1 s | Loses the whole reserve in a burst. A modified client can also skip the directory |
| Each edge leases a fixed share of the budget | Not built | 30 edges of 60 Mbit/s have shares of 46 Mbit/s: 120 feeds of 10 Mbit/s fit, where 139 must. Uneven shares need a protocol to move them |
| The edge asks one gateway, the coordinator, for each newcomer | 240 in all six runs | Chosen |

The request rides in the edge's load report, so a grant becomes reported load in one step and is never counted twice or
not at all. All gateways get the reports, so any can coordinate at once. It costs one round trip within the region. The
same request enforces subscription limits and priorities, which per-edge shares could not.

"Capacity less one edge" must not be computed from the live edges. In `join-surge.toml` a region needs about 13,750
Mbit/s; six edges give a budget of 16,800, and five give 13,440. The failed edge is the one that the reserve was for, so
it counts for two more minutes.

## Placement

| Option | Pairs of feed and edge (32 feeds, 4 edges, 320 joins at once) | Fullest of 6 edges (900 joins of one feed in 100 ms, 4 gateways) |
|---|---|---|
| Least loaded edge | 121, 120, 118 | 152, 151, 151 |
| Prefer carriers, from reports only | 32, 32, 32 | 850, 850, 850 |
| Also count the gateway's own recent placements | 43, 41, 43 | 211, 212, 210 |
| Count them once per gateway, without rendezvous hashing | 57, 58, 58 | 171, 172, 170 |
| The same with rendezvous hashing (chosen) | 40, 45, 40 | 171, 172, 170 |

## Proof of admission

A MAC under a key that gateways hand to edges would be smaller and faster than a signature. But an edge that restarts
while the issuing gateway is down cannot get that key, and those are the failures in which tickets matter. So the edge
signs, and attaches its certificate. The standby verifies the ticket when it is first contacted, not during a failover.

A client can keep tickets of ended subscriptions. The first defence ended failovers of a holder with more than twice its
limit. Two edge failures 2 s apart then cut honest subscribers off for 7 s, because they were still counted on both dead
edges. The check now counts live edges only and allows four times the limit. A second mistake: checked in the report
that first mentioned them, 20 collected tickets passed, since their count had not arrived yet. They are now checked one
report later.

## When the standby dies too

For about a second no directory knows which edges are dead. With 16 of 40 edges killed and 3% loss, the longest time
without an edge among 300 subscribers was:

| Search | Milliseconds |
|---|---|
| Two dials per round, at most six connections | 1096, 816, 760, 811, 820 |
| Two, then four per round, at most twelve (chosen) | 600, 560, 600, 540, 540 |
| The same, without first asking whether the old edges still answer | 491, 700, 420, 420, 488 |

The last is about 100 ms faster, but in a 30 s blackout of the feed its 200 subscribers made 60,032 handshakes instead
of 253.

## Draining

At first an edge suggested any other edge below its maximum. In a full region six subscribers kept trying edges that had
no room for a move, and were still there 5 s later. Suggestions now leave out edges with less than a quarter of the best
one's room, and a subscriber that is asked to move fetches new ones every 300 ms.

## A restarted standby

A random scenario lost 82 packets when an edge restarted and the other was cut off 2.6 s later: the standby's claim was
renewed every 4 s, so the subscribers still held connections to the old process. The claim is now renewed every second,
and a subscriber with no other edge in sight keeps a dial to the failed one pending.

## Collapse under CPU shortage

`join-surge.toml`, run as real processes on a machine busy with other work, delivered 24.6 Gbit/s to 11,200
subscriptions and then fell to nothing for the remaining 22 s. Slow edges looked dead, their subscribers dropped working
connections and dialled others, and the handshakes took the CPU time that forwarding needed. The simulator has no CPU
model and passes the same scenario. Four feedback loops were removed:

- The round trip estimate ignored retransmitted claims, so it could never grow past the retransmission delay.
- Hedged dials of a join did not back off.
- A silent connection was closed after 700 ms. It now stays open until a newer one to the same edge answers.
- A saturated worker still accepted 500 handshakes a second. It now goes down to 50.

## The slowest answers of `join-surge`

The guess was that retransmission timers make the slowest 1%. They do not. In a simulated copy at a low bitrate, the 99th
percentile is 254 ms without access loss, which is six of the longest round trips. It is 257 ms at the scenario's 1%, and
295 ms at 3%.

One run on real processes, with each step timed, gave 381 ms (0 of 127,855,967 packets missed). Of the 200 slowest answers,
170 were among the 1,500 requests at time zero, which waited up to 176 ms in the gateways' queues for TLS work. The other 30
began within about a second of the kill of an edge, and waited for the dial to a second one. None came from the surge
itself. The timers are unchanged: shorter ones would only add handshakes to those queues.

## Tickets outside the budget

A ticket stays valid for five minutes, so a client could subscribe and leave in turn, and then present all its tickets at once. The
edges' counts per holder could not stop that: a failover counts a subscription at several edges, so the bound was four times the
limit, and there was none for a grant without one.

| Option | Verdict |
|---|---|
| A ticket whose claim has lapsed meets the budget again | Rejected. It evicts an honest subscriber that returns from an outage of more than 8 s to a full region |
| Keep the budget of a silent subscription for the ticket's life | Rejected. A crashed subscriber could not restart for five minutes in a small region |
| A new admission voids one lapsed ticket of its holder | Rejected. In a surge most holders join while some of their subscriptions are cut off |
| List every subscription in each report | Rejected. An edge with 2,500 would send 30 pages to each gateway, every 50 ms of a surge |
| Edges send changes of claims to the coordinator, which revokes on evidence | Built. One more message per report that has changes |
| One primary claim per ticket | Rejected. Claims at two edges cannot be ordered without trusting the client, and a renewal in flight would demote the target of a move |

Going silent and returning is what an outage looks like, so no rule can forbid it. The ledger bounds it to what the holder once had
at one time. In the unit test, 30 collected tickets of a grant with a limit of 1 gave up to 4 subscriptions, and now give 1. Of 85
tickets without a limit, at a budget of 80, 81 are served: the budget's allowance for departures adds one.
