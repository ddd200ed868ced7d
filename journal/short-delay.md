# Short delays: copies or parity

## Problem

On the chain of `low-delay.toml` a backbone repair round takes about 160 ms on top of 100 ms of propagation. With one
round or none, the first design sent up to four copies of a fresh packet and seven of a repair. It passed that scenario,
but a smaller version with other timing missed 37 packets at 320 ms and 12 at 400 ms, and thousands at 280 ms or less.

Unless they say otherwise, network figures are from the simulator, on the small chain described in
[Performance](measurements-before-0.3.0.md#lowest-delay-in-simulation), which has the current table. A run checks about 830,000
packets.

## One link without a repair round

`redundancy_bench` sends frames of 52 packets through the lab's link model at 3% loss, with the product's ISA-L coder.
Cells are missed packets of 1,040,000. "Cut" is path 0 down for the whole run, unnoticed by the sender. "Striped" also
spreads the frame's own packets over the paths.

| Paths | Scheme | Overhead | Random | Random, cut | Bursts of 3 | Bursts of 3, cut | Bursts of 10 | Bursts of 10, cut |
|---|---|---|---|---|---|---|---|---|
| 2 | 2 copies | 2.11 | 901 | 31305 | 973 | 31211 | 993 | 30921 |
| 2 | 3 copies | 3.16 | 24 | 31305 | 20 | 31211 | 50 | 30921 |
| 2 | 4 copies | 4.22 | 0 | 897 | 1 | 925 | 2 | 904 |
| 2 | 8 copies | 8.43 | 0 | 0 | 0 | 2 | 0 | 0 |
| 2 | parity | 2.78 | 0 | 0 | 0 | 2236 | 0 | 37648 |
| 2 | parity, striped | 2.78 | 0 | 0 | 0 | 1379 | 0 | 25318 |
| 3 | 2 copies | 2.11 | 901 | 31305 | 973 | 31211 | 993 | 30921 |
| 3 | 3 copies | 3.16 | 23 | 929 | 27 | 863 | 41 | 1156 |
| 3 | 4 copies | 4.22 | 0 | 929 | 1 | 863 | 4 | 1156 |
| 3 | 8 copies | 8.43 | 0 | 0 | 0 | 0 | 0 | 0 |
| 3 | parity | 2.45 | 0 | 0 | 0 | 2288 | 0 | 35152 |
| 3 | parity, striped | 2.08 | 0 | 0 | 0 | 1214 | 230 | 20206 |
| 4 | 2 copies | 2.11 | 901 | 31305 | 973 | 31211 | 993 | 30921 |
| 4 | 3 copies | 3.16 | 23 | 929 | 27 | 863 | 41 | 1156 |
| 4 | 4 copies | 4.22 | 1 | 21 | 0 | 20 | 0 | 40 |
| 4 | 8 copies | 8.43 | 0 | 0 | 0 | 0 | 0 | 0 |
| 4 | parity | 2.45 | 0 | 0 | 0 | 2340 | 52 | 32864 |
| 4 | parity, striped | 1.86 | 0 | 0 | 0 | 1081 | 211 | 16073 |

- With random loss, parity at 2.8 times the payload does what takes 8 copies, at 8.4 times.
- **Copies win against bursts during a cut.** The copies of a packet are a frame apart, while one burst longer than the
  spare rows voids a whole block, and with its own packets on the cut path nothing of it is delivered. The product
  therefore spaces the spare rows, and adds a block and its spare rows again once the cut is noticed; the benchmark does neither.
- Striping would save 15% on three paths and 24% on four. It is not in the product, where a batch takes one path.
- Encoding costs 5 to 10 µs per packet, hashing of the rows included. Restoring whole blocks cost 18 to 26 µs per packet
  with ISA-L's Gaussian elimination, and costs 5 to 7 with the closed form of the Cauchy inverse (loaded host).

## The whole chain: repeated copies against parity

For "copies", `add_to_blocks` was replaced by `schedule_copies`: four of a fresh packet and seven of a repair, spaced in
time and over the paths. Paths 0 and 1 are cut in turn. Each cell has the packets missed by seeds 1 and 2, of 1,659,309
together, and the overhead. Copies were built on `0949264`; parity is `d4012ff`.

| Delay, ms | Loss | Scheme | 2 paths | 3 paths | 4 paths |
|---|---|---|---|---|---|
| 150 | Random | Copies | 13 / 10 at 4.19 | 4 / 2 at 4.22 | 0 / 2 at 4.24 |
| 150 | Random | Parity | 0 at 2.81 | 0 at 2.60 | 0 at 2.54 |
| 150 | Bursts of 10 | Copies | 5 / 1,301 at 4.17 | 0 / 14 at 4.22 | 0 at 4.24 |
| 150 | Bursts of 10 | Parity | 0 at 4.92 | 0 at 4.09 | 0 at 3.62 |
| 320 | Random | Copies | 0 at 2.19 | 0 at 2.15 | 0 at 2.16 |
| 320 | Random | Parity | 0 at 2.22 | 0 at 2.16 | 0 at 2.17 |
| 320 | Bursts of 10 | Copies | 0 at 2.19 | 0 at 2.15 | 0 at 2.16 |
| 320 | Bursts of 10 | Parity | 0 at 2.22 | 0 at 2.20 | 0 at 2.17 |

Without a repair round parity wins, and by more with more paths. At 320 ms, where only repairs lack a round, two seeds
show no difference, and copies are slightly cheaper.

## Choice

Parity protects whatever has no repair round left, fresh or repair. Copies remain for one round left, where a second
path at 2.2 times is cheaper than parity at 2.8, and for repairs. A row is a media packet with a flag, so it needs no new
datagram type, key or tag: the receiver trusts a restored packet as much as any that the same peer sends.

## What each change gained

Missed packets with cuts, seed 1, each change on top of those before.

| Change | 150 ms | 200 ms | 250 ms | 280 ms | 320 ms |
|---|---|---|---|---|---|
| Copies only | 31,302 | 26,160 | 13,604 | 6,091 | 37 |
| Parity, and 20 ms or more to spare in the last round | 29,733 | 31,175 | 0 | 4,961 | 0 |
| A path is too slow only if it misses the slot | 924 | 0 | 0 | 0 | |
| No "down" while the probe interval falls; lag threshold of at least 60 ms | 0 | | | | |

The wrong guess was that redundancy was the limit. Parity alone gained nothing below 250 ms, because most misses came
from feeds that moved between gateways, and each move lost 100 to 140 ms of packets:

- A path counted as too slow when its round trip exceeded twice the slack, but the slack already excludes this hop.
- When a first pull shortened the probe interval, the new timeout was applied to the old, rare probes. The link was
  reported as degraded for a round trip, and routes changed.

Once a cut was noticed, the remaining path carried only its own share of the redundancy. Giving it the other's share too
changed the misses of seeds 1 and 2 as follows, and keeps the overhead during a cut at its usual level.

| Bursts, with cuts | Before | After |
|---|---|---|
| 3 packets, 150 ms | 108 / 64 | 0 / 0 |
| 10 packets, 150 ms | 2,338 / 2,236 | 286 / 216 |
| 10 packets, 320 ms | 45 / 80 | 0 / 0 (190 / 0 on a later commit) |
| 10 packets, 400 ms | 38 / 45 | 0 / 0 |

## Bursts of loss

Bursts of 10 with cuts. Missed packets, each change on top of those before; 4 seeds (3,368,304 packets) at 150 and 280 ms,
and 18 or 20 seeds (15 to 17 million) at 320 ms.

| Change | 150 ms | 280 ms | 320 ms |
|---|---|---|---|
| Before | 1,063 | 5,136 | 6,428 |
| Spare rows in whole bursts, from the measured burst length | 19,684 | 17,167 | 192,261 |
| Drop rows while the path's bucket is 13 ms in debt (reverted) | 10,037 | 12,402 | 196,646 |
| On the best path, rows get only the rate that the feeds leave | 0 | 1,590 | 3,160 |
| A queue overflow needs a loss three standard deviations above 5% | 0 | 1,158 | 130 |
| The same suspicion needs more lost packets when the media has just started | 0 | 444 | 130 |

More rows alone made it 30 times worse. Bursts had been taken for an overflowing queue, which caps a path at 2.6 times the
feeds for 30 s. Rows then used up that rate, fresh packets waited, lost their repair round and needed rows too. The limit on
the debt could not help, because a fresh batch waits for any debt. The price at 150 ms is an overhead of 4.9 in place of
2.8; with random loss it is unchanged.

## Repair rounds taken for a failing upstream

A standby pull makes a sibling gateway fetch the feed across the ocean too, and at 3% loss some packet needs a second
round every second. `MarginMonitor` now tolerates two rounds within half of the margin, and three within a third.

| Overhead with cuts | 900 ms | 1,500 ms | 2,000 ms | 2,500 ms |
|---|---|---|---|---|
| One round | 1.63 | 1.69 | 1.40 | 1.25 |
| Two | 1.13 | 1.20 | 1.17 | 1.17 |
| Two or three | | 1.20 | 1.16 | 1.13 |

It reacts later to a real fault. Of 2,500 random scenarios, 3 failed before and 3 after, one of them the same.

## The lowest delay on real processes

At 135 ms real processes missed 37 to 129 packets per run, one at a time, where the simulator missed none. Removing the loss
from one link at a time pointed to the access link, and a log of the edge's blocks showed two causes:

- Parity was off on a saturated worker, and a busy host counts as that. Removing the rule did not end the misses.
- The rule that defers a backlog after a blackout assumed that fresh packets have 40% of the delay left. A frame that was
  waiting when a progress message fell due was deferred, and deferred packets get no parity.

Since then 135 ms has missed none of 191,682 packets.

## Open

- The remaining misses with bursts follow a false overflow verdict in a link's first second, in the runs that were traced.
- Overhead is not monotonic: it peaks at 2.9 from 250 to 280 ms, against 2.7 at 200 ms.
- One real run at 260 ms missed 48 packets. It was not traced.
