# Spending the delay before shedding

## Problem

An edge tolerated 345 ms of lag, of about 2,300, and then served its shed subscriptions last. Its cut came from 300 ms of
output, and cuts compounded. Gateways and ingests could not shed at all. [overload.md](overload.md) has that design.

The three scenarios of `scenarios/shortage/` show it. All figures here are from `simulate`, with 120 subscriptions and about 550,000
to 620,000 packets per run. They give the packets missed, and the most subscriptions suspended at once.

| Version, seeds 1 to 6 | `short-edge-deficit` | `small-edge-deficit` | `gateway-deficit` |
|---|---|---|---|
| 7e57dec | 0; 18 to 52% | 0; 21 to 51% | 18,571 to 50,604; 0% |
| One queue by deadline; shed links are served until the floor; one measurement per busy period; gateways shed feeds | 0; 0 to 1% | 140 to 1,675; 6 to 21% | 11,385 to 21,837; 0% |
| Subscribers learn the reason, and wait for an overloaded edge; a resumed feed fetches no backlog; batches shrink near the floor | 0; 0% | 0; 9 to 25% | 0; 13 to 25% |
| Rank order at the floor | 0; 0% | 0 to 1; 10 to 27% | 0; 13 to 25% |
| The edge's input lags with its output, and the floor is a quarter of the delay (18 seeds from 1000000 for the middle column) | 0; 0% | 16 seeds: 0; 0%. Two: 15 and 18% | not rerun |

The parts of one row were not measured separately. In seed 1000000, one edge's deficit is about 14%, because `throttle_cpu` takes
its share of a sample of 2 s.

`edge-crash-on-busy-edges` suspended too many subscriptions in 7 of 60 seeds at 7e57dec, and now in none of 138.

A model-run test with 150 random CPU shortages (30.0 million packets) missed 8,961 packets against 430,205 at 7e57dec, and suspended 1.50 million against 1.31.
In 12 of them 7e57dec lost nothing, because the shortage ended with the delay's last part, and this design suspends. That is the price of the floor.
Since then, a suspended feed that resumes before its held packets run out loses nothing, which removed one of those cases and shortened others.

## `site-surge` on real processes

Its misses were not a lack of backpressure. It passed on one idle 32-core host (1,229,883,452 packets). On another, with the new scheduler, all 1,814,794
misses fell on ten instants, each a keyframe of the most popular feed, while the load generator's timers were 25 ms late. That feed's 250 sites with 3,000
outputs shared about 1.5 threads, and each output compared all 504 packets. The lab now compares a release once per site, and spreads the outputs over its threads.

## Decisions

[shedding-at-the-floor.md](shedding-at-the-floor.md) has since changed the rank order, the starved cut, the batches and the copies at the floor.

**Shedding has two stages.** After four ticks of lag a node marks what does not fit. Marked subscriptions are asked to move, and
know the reason of a gap, but are served like the others. Only at the floor do they lose their service. Marking early costs nothing,
so a single slow edge still loses its load to its siblings as soon as before.

**Deadline order needs a backstop.** I first deleted the rank queue, reasoning that a correct cut leaves a feasible load. But a
failover that opens a feed at the floor is a deficit that no measurement has seen, and by deadline all links then miss together:
up to 140 packets in `small-cpu-shortage`. At the floor, subscriptions now go by rank, and the best one that starves becomes the cutoff. The
first test for starving, a tick below the floor, was met by ordinary links at the moment of the cut: 39 to 55% suspended. With a third
of the floor it is 33 to 43%, against 30 to 41% at 7e57dec. A lasting shortage thus suspends no fewer than before.

**Input has to lag too.** With input first, a deficit *d* costs the output *d*/(1−*f*) of slack per second, where *f* is the
input's share: 0.2 to 0.3 s at 10%. Leaving the input in the socket would delay reports and claims with it. So a lagging edge asks its
gateway to keep packets until four ticks before it can send them. My first version took the feed's rate up to the newest
heartbeat, which the held packets lag behind. The edge then believed that it could serve twice its load, and missed up to 125,315.

**The slack is the median link's.** The minimum is that of a joiner or a weak site, and would cut at once. Bytes sent against the
declared rate overstate the demand of an encoder that sends less, so the demand is the rate of the held packets.

**Probes were the collapse of slow feeds.** At half of their CPU time, the edges of `many-slow-feeds` sent 193 progress messages
and 16 batches in 120 ms: a probe costs as much as a turn of a slow feed, and went first. A served link that is due for a probe now gets a
turn of up to 20 packets, and a lagging worker's batches span up to four ticks. Batches that grew with the time since the last one
made repair rounds so long that single packets were missed with 1 s of slack, so their length now follows the slack. Six seeds suspend nobody, where
7e57dec suspended 0 to 69%. At 40% of the CPU time, messages alone exceed the capacity, and both versions suspend over half.

**A gateway's feeds are the subscriptions of the same shedder.** Ranking by the exact admission time would let a few milliseconds
decide between the most and the least popular feed, so only seconds count, and then the number of subscriptions. That number changes with every move, and
two feeds displaced each other three times in a second until it was frozen. A resumed feed fetched 2.5 s of backlog, which was the next overload.

**The floor needs real repair rounds.** Single packets were still missed near it, in `small-cpu-shortage` from seed 1000000. Each row adds to those above it.

| Change | Seeds that fail |
|---|---|
| None | 6 of 21, two of them by hundreds of packets |
| A link starves if it falls further below its floor, and not only if it gets no turn | 4 of 21 |
| A cut at the floor keeps 5% more, and a late worker copies its repairs sooner | 3 of 24 |
| A late worker's progress message settles the batch that it ends, and not only the one before | 0 of 24, with 29 to 48% suspended |

**Copies of repairs were a fifth of the work at the floor.** `cpu-shortage` suspended about 65% on real processes, against 16 to 46% at 7e57dec. A copy with 600
subscriptions on a loaded host showed the output falling by a quarter as the slack ran out: with fewer than three rounds left, each batch's repairs got two copies, each with its own
timer and send. Every such fall caused another cut. The most suspended at once, in single runs: 55 to 77% in six; 36, 40 and 50% without any copies; 36, 62 and 67% with
the copies appended to the link's next batch, which is the design now. That host's capacity varied by a quarter from second to second, so the gain is not established there.
Raising the limit while links are cut, together with ignoring a starved link above the median floor, gave 47, 52 and 59%, but failed 7 of 12 seeds of `small-cpu-shortage`.

## Wrong guesses

- That the allowance for a stall's aftermath could go, since reading input now counts as work. Messages do not, and gateways
  that had paused for 1.5 s suspended feeds in 2 of 3 seeds. It is back.
- That displacement between edges was too slow, when the checker found newer subscriptions served beside suspended ones. Removing its
  delay changed nothing: the edges carried different feeds, and one was still spending its delay. The checker's author accepted that case.
- An idle gateway resumed nothing for 2 s. A rounding residue of its served load, divided by a utilization near 0, had become its uplink's capacity.

## Not solved

- `relays-on-shared-cores` and `shared-host-stalls-at-peak` still miss 20,000 to 43,000 and 1,700 to 9,700 packets. Admission fills the
  host, and a stall of 0.45 s makes 600 subscribers send 3,661 probes, 5,800 reports and 2,800 claims within a second. That needs a budget for
  messages, and admission by cost.
- An edge that dies while it announces long intervals is noticed after 0.8 s, which is more than the floor.
- A gateway's input waits in its socket, where a cut takes effect only after the backlog has been read.

## Fixed seeds that became expected failures

- `joins-on-slow-gateways/1000001`: a lagging gateway opened a feed too late. [It is fixed](bugs/late-gateway-opens-feed-late.md).
- `one-chain-narrow/1000002`: the known defect of the search, on another seed. 1 of 24 seeds fails at 7e57dec too. That seed passes since a change of the messages redrew its losses; the defect is not fixed.
- `uplink-shortage/1000002`: two subscriptions resume late, because each displaces one that has just resumed on an edge
  whose limit is rising. 3 of 44 seeds fail, and 0 of 22 at 7e57dec. Forbidding displacement for 1 s after a rise fixed
  this seed, but then existing subscribers lost packets in a surge on an overstated uplink, so it was dropped. The
  missing mechanism is one order of resumption for the whole region.
- `uplink-slows-twice` now passes on some seeds, and moved to `expected_failures/some_seeds/`.
