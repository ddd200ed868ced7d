# The CPU cost of a short delay

## Problem

`low-delay.toml` took 21 of 32 cores for 300 subscriptions, and in half of its runs the first cut started a lag that never
ended. No function had more than 12% of a relay's profile. Counting events in the simulator explained it: half of the
scenario made 171,000 wake-ups and 103,000 control sends a second, for 1,600 frames. A wake-up with cold caches costs about
100 µs in this guest.

## Result

Cores, in alternate runs on an idle 32-vCPU guest. `d4012ff` also has other work on the edge and on AES-GCM.

| `low-delay.toml` | `ff7cc5a` | `d4012ff` |
|---|---|---|
| Total | 21.3 / 21.5 / 21.4 | 9.6 / 9.8 / 9.5 |
| Gateways | 5.4 | 2.7 |
| Edges | 4.5 | 1.9 |
| Load generator | 3.8 | 1.3 |
| Emulator | 3.0 | 1.1 |
| Ingests | 2.2 | 1.2 |
| Publishers | 1.8 | 1.0 |
| 16 subscriber processes | 0.7 | 0.35 |
| Missed, of 31.0 million per run | 0 / 155 / 0 | 0 / 0 / 0 |

## Changes

On half of the scenario (32 feeds, 150 subscriptions, 9 s, both cuts). Events are from the simulator. Cores are from one or
two real runs on a busy host, where differences below 15% mean little.

| Change, on top of those before | Wake-ups a second | Control sends | Gateways' packets | Cores |
|---|---|---|---|---|
| Before | 171,000 | 103,000 | 566,000 | 13.3 / 15.1 |
| One batch per frame; progress in the batch, and otherwise every 6 to 12 ms in place of 2 to 7 | 83,000 | 36,000 | 526,000 | 10.4 |
| No standby pulls for an ordinary repair round; a busy loop sleeps 0.8 ms in place of 0.13 | 79,000 | 31,000 | 382,000 | 9.1 / 9.6 |
| Busy gateways and emulator threads delay their timers too | | | | 7.8 / 7.8 |

The last change saves 43% of the emulator's time and 15% of the gateways'. It lengthens an emulated link by about 1.3 ms each
way. The load generator then went from a poll every 320 µs to one per millisecond, and to fewer threads; that was not
measured alone.

## The feedback loop

To reproduce it, the half scenario ran for 16 s on few cores, with a busy loop at top priority on each core for 1 s. Packets
are always missed during that second. The question is whether the misses stop.

| Build | Cores | Missed, of 6.0 million | Recovery |
|---|---|---|---|
| The changes above | 7 | 3.1 and 4.0 million | None |
| The emulator at top priority | 7 | 2.2 and 4.1 million | After 9 s; none |
| The same | 8 | 3.0 and 4.1 million | After 9 s; none |
| No standbys on a saturated relay; a lag does not shorten the progress interval | 7 | 0.69 million | Most at once, the rest after 8 s |
| The same | 8 | 0.43 million | At once |
| Parity also on a saturated worker (chosen) | 7 | 0.75 million | Most within 4 s; some misses continue |
| The same | 8 | 0.53 million | Within 4 s |

The scenario needs about 6 cores here. The loop was the margin monitor's. It added the lateness of a busy host to a repair
round, which alone took 90% of its threshold, and at the start it overestimated the usual margin. So even the simulator made
350 changes of pull mode a second. Each standby made a sibling gateway or the second ingest fetch the feed, which is why
publishers and ingests doubled their CPU time. In the collapsed state every gateway held nearly every feed.

The first guess, that parity for lagging packets kept the load up (`d31748b`), did not prevent the collapse. It may shorten
the recovery, but it missed every lost packet on a busy host at delays without a repair round, so it was removed.

## The chain at 2.5 s

`tournament.toml` with 200 subscriptions, no events and 20 s, in the same alternate runs. The first old run, 8.3 cores, paid
for the first touch of the guest's memory.

| Cores | `ff7cc5a` | `d4012ff` |
|---|---|---|
| Total | 8.3 / 6.1 / 6.1 | 5.1 / 5.2 / 5.1 |
| Gateways | 1.5 | 1.3 |
| Edges | 1.15 | 0.97 |
| Emulator, which also lost a copy of each datagram | 0.92 | 0.56 |
| Publishers | 0.87 | 0.87 |
| Ingests | 0.73 | 0.66 |
| Load generator and subscriber processes | 0.90 | 0.76 |

Later, dropping outdated timers and running reviews at the next frame cut a publisher from 115 to 85 wake-ups a second, and an
ingest from 150 to 127. With AES-CTR from intel-ipsec-mb, publishers went from 0.87 to 0.79 cores in one pair of runs; ingests
did not change. What remains is flat: hashing is about a sixth, and the rest is copies, system calls and cold code.
