# Choosing upstreams

[ranges.md](ranges.md) describes the design that has replaced this one.

## Problem

A crashed upstream is easy: it goes silent. The random scenarios mostly failed on upstreams that answer but deliver
little, and on faults that hit all links at once.

## Steps

Failing seeds of `feedrelay-lab sweep`. Any change reshuffles which marginal seeds fail, so differences of a few seeds
in a thousand are noise.

| Design | Failed |
|---|---|
| One live upstream, and one standby at a time that replaces it when it is ahead | 23 of 400 |
| A second live upstream beside the failing one, several standbys at once, and one measure (the falling margin) for stalls and trickles | 2 of 400 |
| Duplicates limited to one comparison window, with a back-off; no second source while the first keeps up | 5 of 1,700 |

The first design tried upstreams in turn, and each wrong guess cost a timeout. It also left loops: after a simultaneous
cut, two gateways chose each other on stale link state, and each then saw a healthy link with a route.

## What failed

- **Second sources on a shared bottleneck.** On a narrow ocean path the duplicates caused the lag that caused more
  duplicates: a 117 ms cut raised the demand from 3 to about 17 Mbit/s on a 7 Mbit/s path, and it stayed there. Gateways
  now wait after a common outage, leave the search to a lagging upstream for longer, and return to their sibling even
  while they lag. That scenario went from failing on 13 of 30 seeds to 2 of 24, so it is rarer but not excluded.
- **The same at full size.** `narrow-paths` had passed with the first design, and with 100 subscriptions, but with 1,500
  it missed 124,449 packets after the 400 ms cut. On a copy with 24 feeds (3.2 million packets, three seeds), 14,246 to
  61,289 were missed at an overhead of 1.43. Letting the sender say that its shared paths are narrow, and adding no
  second copy there while the first still flows, gave 0 to 16 missed at 1.25 to 1.28. Never moving to a sibling that
  takes the feed from this gateway, and reporting narrow paths as degraded later, gave 0 at 1.21 to 1.22.
- **Sharing a path's capacity by measured load.** Starved links reported little load, the others took their share, and
  the sum exceeded the path. Only a link that gets under 40% of its demand now gives its claim up.
- **A short burst limit on all links** protected narrow last miles, but slowed the catch-up between relays: 10 of 1,500
  seeds failed, most of them after blackouts. It now applies to subscribers only.
- **No path vector in pulls,** at first. A loop cannot multiply packets, since a ring takes each one once. But loops
  amplified three other things that travel with a feed: the start of a pull (repair-protocol.md), the clock offset
  (clock.md) and the reserve (outage-recovery.md).
- **One penalty for a degraded link and for one that has flapped.** With both direct paths dropping full-size packets,
  a detour whose two links had flapped cost more than the broken link, and gateways kept returning to that. The check on
  separate machines found it. A higher penalty for a degraded link took a simulated copy from 9 to 4 of 48 seeds failing,
  and staying 2 s with an upstream that was chosen for delivering took it to 2.

## The path vector, and evidence before routes

The remaining failures of that detour had another cause. The gateway that searched put the third region on standby, and
that region's link state, stale by a second, sent it to the searching gateway for the feed. It lost 0.75 s of the margin
finding that out. With the requesters in each pull, and no move to an untried link while the feed lags, 0 of 24 seeds fail
(6,418,381 packets), against 5 of 36 before.

It has a price. A sibling on standby used to copy from the gateway that asked, which was useless and free. Now it crosses
the ocean, so a false alarm costs a second copy: at 3% loss the overhead rose from 1.13 to 1.25. The alarm now tolerates
more repair rounds, and up to 1.4 times its threshold a gateway has only one standby.

A standby's margin turned out to be no evidence in two cases. After a blackout every node lacks packets that are about
to expire, and after a silent encoder a new node cannot prove that it lacks nothing. A standby now also lists packets
that it holds.

Random scenarios that failed, in the order of the changes. Other parts of the protocol changed meanwhile too.

| After | Seeds | Failed |
|---|---|---|
| The start | 0 to 4,999 | 14 |
| Path vector; backlog in order; one interruption is no loss | 0 to 4,999 | 6 |
| Pulls only along a route; standbys list their packets; no copies into a full queue | 0 to 4,999 | 1 |
| Long idle timeout; 1.4 s of join margin | 5,000 to 9,999 | 8 |
| Trials limited by the margin; live sources survive a common cut; a silent ingest's "queued" expires | 10,000 to 13,999 | 3 |
| A trickle on narrow paths counts as stopped; one standby at first | 0 to 4,017 | 1 |

The single failure in the third row was partly luck, as the fresh seeds after it show. The eight of them, and that one,
were each run with 12 other seeds: 26 of 108 runs failed before the next change and 2 after it.

## Which rules are needed

Each rule of `FeedPuller` was put behind a switch, and 35 hard scenarios were run with 12 seeds each.

| Switched off | Failed of 420 | Runs with under 20% of the margin | Outcome |
|---|---|---|---|
| Nothing | 0 | 14 | |
| Waiting while the upstream lags too; waiting for a sibling on a better route | 0 | 15 | The first is gone. Without both, the overhead of a reduced `relay-crash` rose from 1.244 to 1.264 |
| Returning to the sibling while the feed lags | 0 | 15 | Gone. The overhead of a reduced `narrow-paths` fell from 1.195 to 1.178 |
| Five rules on failover, blame and distance | 1 | 23 | Blame and an exception for narrow paths are gone |
| Three rules on penalized standbys, sources without supply and degraded links | 2 | 22 | Kept |

The rule that every link returns at a slightly different time after a common outage was dropped too, and had to come
back: `narrow-paths` then fetched many feeds twice, at an overhead of 1.21 in place of 1.17. The ranking now has its own class,
but `FeedPuller` is hardly shorter, and is still a set of conditions and not one rule.

## Still failing

- A join has 1.4 s of margin whatever the delay. Choked idle paths, which look healthy until they are used, take most of it:
  1 of 16 seeds of `join-behind-choked-paths.toml` misses packets.
- Three edges that fail within one delay of 0.7 s leave no time to dial a fourth (seed 12319).
- Two gateways that both fetch a feed over a narrow path catch up slowly, and a crash meanwhile costs packets (seed 12445).
- Seed 4017, not analysed: gateways start to flap 1.1 s after a blackout.

## A joiner that skipped its first keyframe

One of 15,000 subscriptions in `join-surge.toml` started a keyframe late, and so did 7 of 76,800 joins in a simulated copy. All had
been accepted at a multiple of the frame interval. A stream starts with the last packet before the first slot, as proof that nothing
is missing. A correction of the clock offset moved that packet past the slot, so the subscriber saw a hole that nobody could repair.
It took that for a blackout, and skipped ahead at its next failover. Streams now start 6 ms earlier, and a failover skips nothing
unless a packet is missing.

## An impaired pair of regions

With three or four gateways per region, the first standbys were all behind the same impaired paths. Failing variants of
eight reduced scenarios, then of six:

| Change | Before | After |
|---|---|---|
| A wide search covers every region, and prefers another one | 69 of 192 | 41 |
| It starts when the feed has been choked for a failure timeout | 33 of 96 | 18 |
| It starts on a degraded link | 33 | 31 |
| It starts at a margin of three failure timeouts | 33 | 32 |
| Not kept: promotion while the margin is low but not falling | 41 of 192 | 39 |
| Not kept: edges search at once when their gateway has packets and sends none | 33 of 96 | 31 |

The third and fourth rows are within the noise. They were kept because they took the two scenarios with a join or
a cold gateway from 4 failures in 32 to 2 and to 1. The overhead of six shipped scenarios with 16 feeds did not rise
(1.110 to 1.105 on average).

One scenario, with 50% loss at 4,500 packets a second, kept failing in 10 of 16 variants although the detour was live. Every
report listed the same 80 oldest holes, so a round trip repaired no more than those. With consecutive parts in consecutive
reports, 0 of 16 fail.

## Impaired gateways on narrow paths: rules per feed

[gateway-withdrawal.md](gateway-withdrawal.md) has the solution that followed these attempts.

A killed or paused gateway is no problem on narrow paths, but one that trickles is. The traces show three causes:

- While a quarter of the feed arrives, no standby is allowed, even if the upstream itself lacks the packets.
- An impaired gateway keeps fetching its feeds for the standby pulls of lagging edges, and takes up to half of the paths.
- Siblings fetch second copies, and count each other as requesters, so neither moves to the other.

| Attempt | Scenarios of the `narrow-paths` family | Before | After |
|---|---|---|---|
| Commit `6923203`: replace a lagging upstream with its sibling, without a trial | 110 with two gateways per region and a link fault | 35 | 20 |
| The same | 160 of all kinds | 21 | 19 |
| In addition, no minimum rate for a link that loses half of its packets | The 110 | 20 | 23 |
| In addition, 30% of its share for a link that loses a fifth | The 110 | 20 | 17 |
| In addition, move to any sibling that is ahead, and stay for 3 s | The 110, on an earlier base | 23 | 18 |

`6923203` was reverted. It passed 5,000 random seeds and `narrow-paths.toml` with 16 feeds, but at full size that scenario
missed 8,248 packets. After its 400 ms cut, four seeds had 106 to 436 changes of upstream, against 37 to 151 without the
commit. Which of its two rules causes that was not examined. Any change to these rules needs the full-size scenario.

## Failing over into the same choked paths

`choked-region-pair.toml` passed with its own seed, but failed with 51 of 100 others. When the primary went down, a gateway made the
next gateway of the same region live and gave it a trial, although a standby in the third region had had the packets for 100 ms.
Taking that standby leaves 27 failures, and none of 420 in the family `impaired-backbone`, where there were 2. Also promoting a
standby while a trickle keeps the margin from falling changed nothing.

## Stale requesters, and an earlier search

A standby pull carried every key that its gateway had received. Standby pulls form cycles, so a key kept circulating after its
gateway had found the feed, and the one gateway that had the packets ranked as a requester. A standby pull now carries only the
gateways with a live pull at its sender. Seed 70971 had this cause.

`choked-region-pair.toml` is at the limit of a healthy path. After the cut of 390 ms, 2,110 ms remain, and six round trips of the
detour take 1,830 to 2,136 ms. The gateway lost a second before its first standby, and half a second more on the choked region's
other gateways. Failures of seeds 1 to 200:

| Change | Failed | Packets missed of 17,586,952 |
|---|---|---|
| Neither of the next two | 62 | 2,638 |
| A search once the link has stayed below 60% of the feed's rate for 1.5 failure timeouts | 47 | 1,498 |
| A wide search when the primary has failed and other upstreams have not | 38 | 1,250 |
| Not kept: no new trial for a link that recovers later than the standby's | 63 | 2,694 |
| All three | 30 | 699 |
| The same, after one failure timeout | 31 | 885 |
