# Short delays: copies or parity

## Problem

On the chain of `low-delay.toml` a backbone repair round takes about 160 ms on top of 100 ms of propagation. With one
round or none, the first design sent up to four copies of a fresh packet and seven of a repair. It passed that scenario,
but a smaller version with other timing missed 37 packets at 320 ms and 12 at 400 ms, and thousands at 280 ms or less.

All network figures are from the simulator, on the small chain described in
[Performance](../docs/performance.md#lowest-delay-in-simulation), which has the current table. A run checks about 830,000
packets. Nothing here was measured on real processes.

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

## Open

- Bursts of 10 during an unnoticed cut still miss packets. Sizing the spare rows by a measured burst length is untried.
- Overhead is not monotonic: it peaks at 3.0 from 250 to 280 ms, against 2.8 at 200 ms.
- From 500 to 1,100 ms, a second repair round looks like a failing upstream, and standby pulls make sibling gateways
  fetch the feed too. Letting `MarginMonitor` tolerate two rounds while half of the margin remains lowered the overhead
  without cuts from 1.63 to 1.24 at 500 ms, 1.40 to 1.18 at 650 and 1.34 to 1.09 at 900. It is not merged: the regression
  `choked-gateways.toml` then fails, in route churn on congested paths (other seeds: 1 of 30 with it, 2 of 30 without).
