# Dormant edges in place of cells

All figures are from the simulator. Each ran once.

## Problem

Every edge probed every gateway of its region, reported to it, and sent it heartbeats. An alert made all of them report 2.5 times a second, and all dialled at once
after a start. One region with four gateways, 64 feeds of 0.2 Mbit/s and 1,000 subscriptions, for 14 s:

| Busiest gateway | 333 edges | 3,333 edges |
|---|---|---|
| Control datagrams a second: mean; peak | 4,076; 13,024 | 21,569; 43,440 |
| Control peers in a second | 478 | 3,852 |
| Media peers; Mbit/s | 43; 10.5 | 71; 31.3 |

With 3,333 edges, the subscriptions also started late, because the edges' handshakes came first.

## Options

Only the last was built. The verdicts on the others are from reasoning.

| Option | Verdict |
|---|---|
| Cells of 32 edges under two of them, which relay media and lease a budget | It alone bounds a gateway's media whatever the load. But the relays' uplinks come out of a budget that leaves nothing for them: a region may refuse only at 80% of its uplinks less one edge. An edge would still need its gateways, because any healthy chain has to be found. Holders' limits, claims and priorities would each need a second level |
| Cells that each have their own four gateways | That is a region, which an operator can already declare. It bounds nothing with a fixed number of gateways |
| Cells only for liveness | Edges would have to know and dial each other, which joined edges cannot. It saves no more than the next option |
| Use only as many edges as the load needs, and give the others a constant share of messages | Chosen. No new role and no new connection. With up to 64 edges, every edge is active |

`games.toml` does not reach the limit that a relay tier would remove. Its edges receive a tenth of the packets that they send, which at full bitrate is about 26 Gbit/s from
a region's four gateways. It failed with 1,873,991 missed packets for another reason: worker 0 of the gateways received all feeds.

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| Every edge before the 64th that can serve is active | At a cold start none has been heard, so all 3,333 were active for 10 s: 7,962 datagrams a second, against 6,910 | Only connected edges become active |
| Dormant edges dial and report 10 ms apart | A connection costs about 27 datagrams. In a region with 100 subscriptions, that nearly tripled a gateway's traffic while the dials lasted | 20 ms |
| Dormant edges get the usual reply, and active ones report by their own number | 160 idle edges cost 2.3 times the bytes of 16 | Their reply names no other edges, and the interval follows the region's size |
| An alert asks only the active edges | On paper, the failure of many edges took longer to notice than before in regions of 65 to 320 edges | It also asks the next 256 once |

## What remains

- Traffic follows the load. Ten times the subscriptions on ten times the edges still cost a gateway ten times the media, claims and delivery reports, and more gateways share only the media and the joins.
- While somebody reads the network view, every edge is asked for a summary each second. Each joined edge renews its enrollment twice a second. The simulator has neither, nor heartbeats.
- A gateway keeps one connection for each edge, and computes the region's totals over all of them.
