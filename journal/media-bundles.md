# Packets of mixed sizes

## Problem

Only datagrams of one size share a GSO send. With payload sizes drawn from 188 to 1,316 bytes for each packet, every hop made a
send for every one or two packets, and an edge carried 37 to 49 subscriptions per core.

## Options

| Option | Verdict |
|---|---|
| Sort each batch by size | Not built. It helps only if there are few distinct sizes |
| Pad at the publisher | Not built. Released subscribers would pass the padding on |
| Pad on each hop to classes of 128 bytes | Not built. 8% more bytes, computed, which the backbone and the uplink budgets do not have |
| Cut the batch into equal segments, as a byte stream | Not built. A packet would span 1.6 segments, so 5% loss would need 8% repairs |
| Pack whole datagrams by best fit, and pad by at most 40 bytes | Chosen. The saved IP headers pay for most of the padding |

A bundle is no larger than its batch's largest datagram, so that it passes every MTU that the feed passed before. Links with a
short slack send none, because parity is sized for independent losses.

## Result

`edge-density.toml` with 400 such subscriptions for 12 s, one run each; both missed 0 of 19,494,918 packets.
[density-gains.md](density-gains.md) has alternating runs.

| | Subscriptions per edge core | CPU seconds: edges, gateways, emulator |
|---|---|---|
| Without bundles | 49 | 87, 10, 11 |
| With | 186 | 23, 5, 3 |

The whole `tournament.toml` with these sizes then missed 0 of 272,478,336 packets, at an overhead of 1.134. A third of an edge's
time is packing and copying, which is repeated for each subscriber because the tags lie between the packets.
