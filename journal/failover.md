# Choosing upstreams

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
- **A path vector in each pull** was planned and not built. A loop cannot multiply packets, since a ring takes each one
  once. But loops did amplify two other things that travel with a feed: the start of a pull (repair-protocol.md) and
  the clock offset (clock.md).
- **One penalty for a degraded link and for one that has flapped.** With both direct paths dropping full-size packets,
  a detour whose two links had flapped cost more than the broken link, and gateways kept returning to that. The check on
  separate machines found it. A higher penalty for a degraded link took a simulated copy from 9 to 4 of 48 seeds failing,
  and staying 2 s with an upstream that was chosen for delivering took it to 2.
