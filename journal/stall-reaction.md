# The reaction to a stall

This design is **not merged**. It passes reduced copies of the scenario, but has shown no gain at full size, and adds margins
and special cases to the search. The commit "Bound the reaction to a stall, and to a crash after it" has its code and tests, and
the next commit reverts it. The causes below are therefore still present, except for
[the reports of crashed edges](bugs/crashed-edges-pause-the-search.md).

That commit passes the `admission`, `lab_simulate` and `scenarios` tests (without the expected failures), seeds 8,001 to 8,008 of
`shared-host-stalls-at-peak` (0 of 5,171,506 packets missed), and 24 seeds of `small-cpu-shortage` (0 of 46,802,237). It has
not run on real processes: those figures are of earlier versions.

## Problem

`stall-at-peak.toml` pauses all relays for 0.45 s, and kills a quarter of a region's edges a second later. The delay of
2.5 s covers both, yet millions of packets were missed. The invariant that was broken: the work that a disturbance
causes at relays is a small multiple of their steady work.

The measure was `shared-host-stalls-at-peak.toml`, shortened to 19 s, with temporary counters for each message type. It has
600 subscriptions on 40 edges, of which 150 lose their source in the crash.

| Extra work | Count | Cause |
|---|---|---|
| Probes of other edges in the stall | 3,571 | Each subscriber probed all remembered edges at once |
| Claims and reports in the stall | 2,849 and 5,687 | Each change of a link's health repeated them, every 100 to 125 ms |
| Separate progress messages | 3,500 a second, for 3 s | An edge took the messages that it had not sent for lost ones, and stopped appending them to batches |
| Dials after the crash | 330 of edges | See below |

An [earlier attempt](unmerged-backpressure.md) blamed the messages in the stall. They are the smaller part. With them
reduced, the simulation missed as much as before. The traces showed that the crash was the cost:

- A subscriber whose source was down did not move to an edge that answered. Late gateways keep an edge from passing
  queries on, so its offer stayed untested. The subscriber dialled up to eight more edges, which were untested too.
- The search during the stall had ended without a handshake, but counted as running for one delay. The crash then
  restarted it, with a directory request, although the standby was up.
- An edge announced the interval of an overload for 500 ms after its input had been late, which added 0.5 s to its
  subscribers' failure timeout. For a standby, the idle interval of 1 s was taken for that interval, which added 1.5 s.
- The last `kOverloaded` of a crashed edge counted as current. Two of them paused the search of exactly the subscribers
  that had lost both edges, and the pause's longer timeouts made a failed link healthy again.

## Steps

Each row adds to those above it, and the changes within a row were not measured one by one. The real processes are 44 edges
with 600 subscriptions on three cores, one run each.

| Change | Simulated, seeds 1 to 3: missed of about 360,000 each | Real: missed of 470,000 |
|---|---|---|
| None | 2,220 (seed 1) | 3,960 |
| One report and claim per failure timeout to a silent edge. Two probes, then twice as many each round. Unsent progress is no loss. A relay excuses the silence during its own stall. Throttling undoes no failure | 3,268; 6,383; 1,291 | 1,057 |
| Below half of the delay, any edge that answers replaces one that is down. A busy region's search waits for that move, and does not go on for a standby | 1,191; 1,661; 1,302 | 510 |
| That move is immediate. An edge announces a longer interval only while it is late. A standby's idle interval extends no timeout | 152; 401; 311 | 0 |
| An overload report counts from when it was heard | 0; 0; 0 | |

The limit of one report and claim per failure timeout was **removed again**. It changed the runs of two tests with fixed
seeds, which then failed (`ALongerRouteDoesNotHideALaterSlowEdge`, which fails with up to half of all seeds, and
`SubscribersWithLossyLinesReturnToTheirEdgeAndSearchRarely`).

The two changes to the sender were **removed** too. With unsent progress counted as no loss, `small-cpu-shortage` failed 3 of 21
seeds, against none of 24 without that. A late edge may need the separate messages for its repair rounds. The shorter announced
interval gained nothing in four seeds. All figures below were measured before these removals, so the commit saves fewer sends and
datagrams than they show.

Per edge and second, in `CollapseTest.AShortStallOfAllRelaysAddsLittleWork` and `ACrashAfterAStallCausesFewHandshakes`:

| | Sends: before, after | Control datagrams received | TLS steps |
|---|---|---|---|
| No fault | 273, 270 | 119, 119 | |
| The second of the stall | 516, 312 | 467, 292 | 8.6, 0 |
| The next two | 446, 269 | 119, 119 | 0.1, 0 |
| The next two, with the crash | 446, 284 | 194, 154 | 8.5, 2 |

## What failed

A region counts as busy for 10 s after a stall. At first every search in that time started with two probes, waited a sixth
of the delay for the directory, and ended without a standby. `failed-edges` 7100178, in which 19 of 20 edges fail just
after a pause, then failed with 24 of 30 seeds, against none before. Now only a subscriber's first search is that slow,
and one that needed a handshake goes on for a standby as before. That leaves 1 of 30, with 4 packets.

## Cost

After a double failure with more than half of the delay left, the third candidate is probed about 100 ms later than
before, and the seventh 200 ms. A single failure takes as long as before.

| Fresh seeds | Failed before | After |
|---|---|---|
| 500 of `failed-edges` from 7,200,000 with a delay of 2.5 s or more, six edges or more, and over four events; 13.4 million packets | 10 (4,496 missed) | 9 (3,741) |
| 24 of `shared-host-stalls-at-peak` from 8,001; 15.6 million packets | 24 (114,479) | 2 (62) |
| 24 of `small-cpu-shortage`; 48.1 million | 1 (3,726) | 3 (20) |
| 24 each of `short-edge-deficit`, `small-edge-deficit`, `gateway-deficit`, `many-slow-feeds` and `collapse-review-edges`; 58.1 million | 5 (7,078) | 1 (344) |

## At full size

`stall-at-peak.toml` still collapses on 32 cores: two runs on top of `b1136369` missed 6.9 of 28.6 and 2.9 of 29.9 million packets,
and suspended nearly everybody. They admitted only 82% and 89% of the requests, so the host probably had no CPU time to
spare before the stall. Delivery was below a quarter for the next nine seconds. That collapse was not traced.
