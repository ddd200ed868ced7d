# What a fault adds to the backbone of eight regions

All figures are from the simulator, with 32 gateways and seed 1. Each ran once.

## Problem

Eight gateway crashes, a cut path and the crash of a quarter of one region's edges raised the worst 2 s of backbone overhead from 2.4 to 15.5,
with 256 feeds of 0.1 Mbit/s. A failure should add at most one copy of the feeds that it affects.

The first guess was that several gateways of a region fetch a feed at once. That was wrong: the relays sent no more media than without a fault.
The cut path alone gave 14.0, although two other paths were healthy. A count of the messages by type showed trains, queries and their reports.

## Three causes

| Cause | Change |
|---|---|
| A link with little load is probed about every 60 ms, so its sender leaves a cut path after 0.3 s, and media arrives again after 0.4 s. The receiver had failed the link after 0.25 s without delivery. Every feed of such links searched | The receiver's clock of the delivery check stops while the sender changes paths |
| A search asked two gateways of every region, and each of those that lacked the feed could do the same | It covers three regions, and all only when the feed is late. A busy node passes a query on to two |
| An idle link of a large mesh notices a cut after 1.6 s. A feed that moved to one sent its whole backlog into the cut path, became late, and took up to three hedges | Among idle paths, those that have brought the request rank first |

Worst 2 s with 128 feeds of 0.1 Mbit/s, where a run without a fault has 3.3. Each row adds to those above it.

| Change | Cut path | One gateway | All three faults |
|---|---|---|---|
| None | | 5.97 | |
| Three regions | 10.43 | 4.42 | |
| The clock stops | 4.08 | | 8.10 |
| Two regions for a query that a busy node passes on | | | 7.10 |

With 16 feeds of 12 Mbit/s (`scenarios/eight-regions.toml`), the third change took all three faults from 2.15 to between 1.46 and 1.51 on four seeds.
A run without a fault has 1.13.

## What failed

| Attempt | Result |
|---|---|
| A node that passes a query on ignores penalties below that of a failing link | No change: 10.43 |
| A busy node passes queries on along link state only | 9.65 in place of 7.10. It is then no longer busy, searches again, and oscillates |
| A busy node passes a query on to one region | 6.23, but a sibling of the asker then reaches no other region. Not kept |
| The first and third change on narrow links too | `flapping-gateway-on-narrow-paths` failed 6 of 60 seeds, against 2 without the changes, 5 without the first and 3 without the third. Narrow links keep their rules |
| Every late feed searches all regions, on busy nodes too | 8.56 in place of 7.10. They now wait until half of the delay is gone |

## Small networks

Failed scenarios on seeds that guided nothing:

| Set | Before | After |
|---|---|---|
| 300 sweep seeds from 7,300,000 | 0 | 1, by a save lag of 7.9 s that was not traced |
| 5 of each family | 1 of 180 | 0 |
| 20 each of four `one-chain` families and `narrow-paths` | 2 of 100 | 1 |
| `choked-ingest`, which has six regions | 2 of 24 | 0 |

## What remains

A search costs the same whatever the bitrate: up to 3 Mbit/s of trains per gateway, and about as much in reports. For feeds far below 1 Mbit/s,
that is still more than a copy when several gateways crash at once.
