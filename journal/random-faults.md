# The failures that random faults still find

## Problem

Of seeds 4,100 to 19,999, 6 failed on `939a1ac`. The goal was well below 1 in 10,000, and it was **not reached**.

| Commit | Seeds | Failures |
|---|---|---|
| `939a1ac` | 4,100 to 19,999 | 6 |
| `1462b34`, with the longer runs after joins | About 16,000 from 20,000 on (stopped; estimated from CPU time) | 7 |
| `680771e` | About 6,300 from 0 on (the same) | 2 |
| `6e40c0c` and `0302fb6` | 0 to 4,999 | 0 |
| `6e40c0c` | 50,000 to 59,999 | 5 |

The rate on new seeds has not measurably changed. Nearly every failure has its own cause, so a fix removes a small part of
a long tail. Seeds 0 to 4,999 pass partly because their failures were the ones analysed.

## Method

A seed costs 0.6 s, and the profile is flat: 35% is cryptography, and the top function has 3%. Nothing was made cheaper.

- **Variants.** A reduced scenario runs 20 or 24 times, with its events shifted by up to 150 ms and half of the runs with
  another seed. This measures one cause, but not the rate.
- **Dense scenarios.** With 25 to 50 event attempts in 8 to 11 s and no archives, 42 of 12,000 failed, twelve times as many
  per CPU second. Many follow a join. After the first nine changes below, about 20 of the first 9,500 failed, against 33.
- **Near misses.** In 317 dense scenarios, a subscriber's margin fell below 22% of the delay (of 2.5 s at most). With four
  shifts each, a run counts as a near miss below 5%.

## Causes

Failing variants with and without the one change, unless stated otherwise.

| Cause | Change | Before | After |
|---|---|---|---|
| A margin that touched zero made the sender defer a second of packets | It must stay there for an eighth of the delay | 25 of 80 | 5 |
| One slow path added 4 s before a publisher redialled an archive | The fastest path sets the timeout | 20 of 20 | 0 |
| A choked link's lag was split into lateness and holes, each below the threshold | The sum counts below 60% of the feed rate | 13 of 40 | 0 |
| Media for a dead gateway filled a shared path for 3 s | None after 300 or 600 ms of silence | 27 of 80 | 9 |
| A failed link seemed healthy again when its pull was cancelled | The failure stays until the peer is heard | 3 of 20 | 0 |
| An upstream that heard no reports seemed to keep up | The oldest hole must advance | 3 of 20 | 0 |
| The wait after an outage ignored the margin | At most a seventh of it | 125 of 600 | 113 |
| So did the review interval | At most a sixteenth of it | 234 near misses | 222 |
| The checker required a start with a keyframe inside a blackout, after a silent encoder | The excuse applies to that keyframe | 44 of 80 | 0 |
| A new upstream learned the holes a round trip late | The first request lists them | 234 near misses | 222 |
| A narrow primary link delayed a detour over other paths | Only a sibling counts as sharing its paths | 8 of 20 | 2 |
| In a long gap, one standby rotated over all upstreams | Ingests and siblings stay on standby | 20 of 20 seeds | 0 of 6 |
| After a cut, the only undamped path had a round trip of 3 s | It ranks with the lossy ones | 8 of 24 | 0 |
| Two siblings kept one copy each on a full path | One moves to the other | 2 of 24 | 0 |
| A subscriber pulled duplicates into its own full queue | No promotion while both links have a queue | 4 of 48 | 2 |
| With a small MTU, a gateway waited for three repair rounds; an edge moved to an empty standby | An immediate search (alone: 4); the standby must have advanced (alone: 6) | 9 of 20 | 1 |
| After a stall, 18.5 ms of lateness and the clock's error made 20.03 ms | 10 ms after a stall | Seed 1729 | Passes |

The rows about siblings and duplicates were measured together. The silence rule was measured with one failure timeout, and
lowered the backbone overhead of the near-miss scenarios by 3%. The changes up to the detour, without the deferral and the
checker, took their 1,268 runs from 55 failures to 40, and from 268 near misses to 222. The later ones showed no gain there:
12 failures in 634 runs before, and 18 after, which is within the noise but could be a loss.

Simulated backbone overhead, in total and in the worst 2 s, on `939a1ac` and `680771e`, once each. Other changes lie
between these commits too.

| Scenario | Packets checked, none missed | Before | After |
|---|---|---|---|
| `relay-crash` | 246,119,363 | 1.156, 1.726 | 1.110, 1.528 |
| `narrow-paths` | 157,360,903 | 1.105, 1.407 | 1.098, 1.404 |
| `path-flap` | 97,075,562 | 1.098, 1.243 | 1.097, 1.239 |

The generator now continues for 4 s after the last join. A restarted gateway may queue a request for 3 s, which breaks no
promise, but a run that ended meanwhile counted it as not admitted.

## What failed

| Attempt | Result |
|---|---|
| Faster catch-up (pacing as for two thirds of the margin) | 123 near misses in 634 runs, against 108 |
| A join margin of 1.47 s | 110 |
| A search at once at a gateway with a small margin and no media | 112 |
| No requester as the first standby | 114 |
| Lag thresholds a quarter lower after a join | 102. Left out, because a host stall would cause more standby pulls |
| A shorter timeout for unanswered pulls; a longer trial of a second upstream; a higher usual margin at a cold start | No measurable change |
| For seed 24560, two changes to which packets an archive fetches first | 4 of 12 variants failed before; then 4 of 12, and 7 of 24. The cause is unknown; the bulk rate's slow start is the next guess |

## What remains

- A subscription starts with 1.4 s of margin whatever the delay is, and the route's set-up takes up to 0.5 s of that. A
  healthy path at a delay of 4 s may be interrupted for 0.8 s.
- Each relay that starts a feed measures the lag from its own start, so a choked gateway costs the edge and then the
  sibling about 0.3 to 0.5 s each. Link state does not show a choked node while its links are idle.
- An edge learns of an idle gateway's failure after about a second.
- Variants of seeds 4017 and 8872 still fail, 4 and 2 of 20, against 8 and 11.
- A join behind choked idle paths was not measured again.

## The six known seeds, and scenario families

| Seed | Cause | Change | Failing variants |
|---|---|---|---|
| 52175 | After a port change, the standby sent its backlog to the old port | A pull becomes live only from a validated address | 31 to 16 of 40 |
| | Batches of 96 packets overflowed a queue of 50; three live edges sent duplicates | 20 ms per batch on a congested link (alone: 30); no promotion while the live edge fills the link (alone: 23) | 2 of 40 with all three |
| | The refused pull was repeated late | The pulls are renewed at the address token | 10 to 4 of 100 |
| 56109 | A failover's backlog and a keyframe on an access link of 1.4 times the feed's rate; not traced further | None of its own | 1 of 40 before. The seed passes |
| 57679 | A clock correction made a false hole at the first slot, which a failover took for a blackout | Streams start 6 ms earlier; only a real hole moves the start | 2 to 0 of 40 |
| 54255, 57064 | A cold gateway chose its impaired sibling, and searched late and narrowly | The wider search of `failover.md` | 0 of 24 each even before. The seeds pass, which proves little |
| 24560 | The queue of two replays and a rebuild halved a saving channel to 0.3 Mbit/s, and probing upwards took 5 s | Growth of 1.3 per round below 1.5 times the feed's rate | 7 of 12 to 0 of 16 |

For 52175, three attempts failed: no copies of long runs of repairs (28 of 40), no capacity estimate on idle links (31), and
accepting the pull but holding its media until the address is valid (28 of 100, against 10).

Families that apply each link fault to one kind of target found more per CPU second than the sweep: 46 of 210 scenarios with
impaired edges failed, and 26 of 160 on narrow paths. They were prompted by 1,000 reduced variants of the shipped scenarios
with random events, of which 12 failed on `c361d76`. Three of those still fail on `54b12b2`, and 5 of 500 new ones, so that
rate has not measurably changed. The six of these eight that were reduced all have narrow paths and a gateway fault.

| Commit | Run | Failures |
|---|---|---|
| `3f7fc2b` | Seeds 0 to 4,999 | 0 |
| `3f7fc2b` | Seeds 70,000 to 71,999 | 1 (seed 70971, 3 packets) |

In `docs/simulator.md`, the two edge families ran on `3f7fc2b`, `impaired-backbone` on `c361d76`, and `narrow-paths` on
`54b12b2` without its rule for choked feeds.

Seeds 0 to 4,999 and all four families of `docs/simulator.md` ran again on the code of `364b948`, and that page has those results. Seeds
70,000 to 71,999 did not.

## After the gateway withdrawal

Failures and missed packets on seeds from 5,000 on, which guided no fix. Other changes lie between the commits too.

| Family | Seeds | `693af95` | `5ab3122` | Packets checked |
|---|---|---|---|---|
| `narrow-paths` | 320 | 47 (234,797) | 7 (5,440) | 69.3 million |
| `failed-edges` | 900 | 36 (11,903) | 28 (5,717) | 37.1 million |
| `impaired-edges` | 210 | 1 (2,318) | 0 | 27.3 million |
| `choked-region-pair.toml` | 200 | 67 (3,637) | 26 (958) | 17.6 million |

The failure counts of the two edge families differ by no more than noise. On `5ab3122`, none of the random seeds 0 to 1,999 and
90,000 to 91,999 fails.
