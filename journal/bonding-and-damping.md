# Bonding modes, path damping and report suppression

Each remedy costs something, so each was measured with and without. All figures are from `feedrelay-lab simulate`, seeds
1 to 3, on the commit "Keep short-delay redundancy on the remaining path". Counts are means per run over all relays
(`simulation.relay_counters`); overhead is the mean, and the 2 s window the worst of the three.

| Name | Scenario |
|---|---|
| chain | The small chain of [short-delay.md](short-delay.md), each path cut for 2 s of 15 |
| flap | The same for 30 s without cuts. Path 0 loses only 0.5%, and flaps with a period of 1.1 s for 26 s |
| path-flap, repair-storm | Those files with 3 venues, 6 feeds, 2 edges per region and 36 subscriptions. Paths of 200 Mbit/s, choked to 20; uplinks of 600 |

## Bonding

| Scenario | Mode | Missed | Packets checked | Overhead |
|---|---|---|---|---|
| chain, 2.5 s | `auto` | 0 | 2,834,498 | 1.13 |
| | `backup` | 0 | | 1.13 |
| | `broadcast` | 0 | | 1.86 |
| path-flap, 2.5 s | `auto` | 0 | 17,116,014 | 1.12 |
| | `backup` | 0 | | 1.12 |
| | `broadcast` | 0 | | 2.43 |
| chain, 320 ms | `auto` | 0 | 2,572,470 | 2.28 |
| | `backup` | 1,518 / 210 / 120 | | 1.60 |
| | `broadcast` | 0 | | 2.26 |
| chain, 150 ms | `auto` | 0 | 2,572,470 | 2.84 |
| | `backup` | 10,973 / 5,648 / 6,150 | | 1.45 |
| | `broadcast` | 0 | | 2.83 |

`auto` is the default: it costs what `backup` does when there is time to fail over, and what `broadcast` does when there
is not. `backup` at a short delay loses what was sent before a cut was noticed.

`broadcast` had a failure of its own. After long flapping both paths were limited to little more than the feed's rate in
total, copies took half of that, and the link never caught up: 10 of 60 seeds missed packets, 13 s after the
last fault in the one examined. A lagging link on constrained paths now sends no copies, and 0 of 60 fail.

## Damping (`damps_paths`)

| Scenario | Damping | Missed | Packets checked | Path changes | Upstream changes | Repairs | Overhead | Worst 2 s |
|---|---|---|---|---|---|---|---|---|
| path-flap | on | 0 | 17,116,014 | 25 | 0 | 282,192 | 1.12 | 1.39 |
| | off | 6,000 / 0 / 0 | | 443 | 36 | 981,371 | 1.37 | 2.27 |
| flap, 2.5 s | on | 0 | 5,641,535 | 9 | 0 | 137,719 | 1.11 | 1.39 |
| | off | 0 | | 434 | 22 | 662,183 | 1.53 | 1.88 |
| flap, 650 ms | on | 0 | 5,379,507 | 8 | 0 | 148,022 | 1.28 | 2.30 |
| | off | 0 | | 409 | 0 | 449,166 | 1.60 | 2.49 |

Without damping every link returns to the flapping path each time it comes up, and loses everything sent until the next
outage is noticed. That breaks both overhead bounds of `path-flap.toml` (1.2 and 1.6), and one seed misses packets.

## Report suppression (`suppresses_reports`)

The switch decides whether a sender advertises its own holes. Off, every receiver reports packets that its upstream does
not have yet, so one backbone loss is reported again on every link below it, at every progress message.

| Scenario | Suppression | Missed | Packets checked | Loss reports | Repairs | Overhead |
|---|---|---|---|---|---|---|
| chain, 2.5 s, clean access links | on | 0 | 2,834,498 | 5,512 | 81,432 | 1.13 |
| | off | 0 | | 11,974 | 83,674 | 1.13 |
| repair-storm | on | 0 | 11,422,483 | 31,812 | 326,608 | 1.12 |
| | off | 0 | | 36,863 | 322,140 | 1.12 |

Suppression halves the reports where access links are clean, and saves 14% where they lose 3% themselves. It makes no
measurable difference to missed packets or overhead, and **switching it off does not produce a storm**. Two properties
without a switch already exclude one: a receiver sends at most one report per progress message, and a report never
travels past the relay that gets it. Suppression stays on because each report costs an edge a receive and a decryption.
The simulator does not model that cost, and it was not measured on real processes.
