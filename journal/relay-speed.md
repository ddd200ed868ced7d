# The CPU time of relays

## Problem

The target was half the CPU time per packet received in ingests, gateways and edges, and an edge at 70% of `udp_roofline`.
**Neither is met.** Ingests take about 30% less, gateways about 20% less, and edges 2 to 9% less with five workers and no less with one.

## Method

Reduced scenarios under `feedrelay-lab run`, on three cores of a busy 32-vCPU AMD EPYC guest. Figures are nanoseconds per packet in a 5 s window of the steady state.
The builds ran alternately, and no run of these four missed a packet. The host's speed changed by up to 60% between runs, so the tables also give the ratio to a role that the change does not touch.

| Scenario | From | Size | Packets checked per run |
|---|---|---|---|
| Two regions | `tournament.toml` without events | 32 feeds, one gateway and one edge per region, 160 subscriptions | 4.7 million |
| One region | The same | 24 feeds, an edge of five workers, 260 subscriptions | 7.7 million |
| Density | `edge-density.toml` | 4 feeds, one edge, 600 subscriptions | 14 to 20 million |
| Mixed | The same | Payloads of 188 to 1,316 bytes, 200 subscriptions | 8.8 million |

## Where the time went

| Role | ns per packet | Kernel | SHA-256 | Copies in the process | The rest |
|---|---|---|---|---|---|
| Ingest, received | 4,300 | 28% | 12% | 4% | Code that runs once per wake-up, with cold caches |
| Gateway, received | 2,500 | 29% | 20% | 5% | Progress messages, searches of the ring, and scans of a link's streams |
| Edge with 2.6 sends per packet, received | 2,350 | 43% | 22% | 2% | |
| Edge in the density scenario, sent | 320 | 69% | 1% | | No function above 2% |
| The same without GRO | 1,770 | 89% | 1% | | |

The wrong guess was that the time is in loops over packets, which a run as the unit would remove. Those loops, with the references, are under a tenth of any role.
The rest of the relay's own time is cache misses, paid once per wake-up, message or turn.

## Changes

| Change | Role | Before | After | Ratio before | Ratio after |
|---|---|---|---|---|---|
| GMAC between nodes, digests on demand, and runs between workers (one region; ratio to the emulator) | Ingest | 3,275 / 4,240 / 3,715 | 2,986 / 3,254 / 3,219 | 3.04 / 3.05 / 2.93 | 2.58 / 2.53 / 2.64 |
| | Gateway | 1,592 / 2,107 / 1,848 | 1,463 / 1,566 / 1,515 | 1.48 / 1.52 / 1.46 | 1.26 / 1.22 / 1.24 |
| | Edge, sent | 506 / 578 / 550 | 495 / 525 / 533 | 0.47 / 0.42 / 0.43 | 0.43 / 0.41 / 0.44 |
| Fewer wake-ups while there is slack (two regions; ratio to the edges) | Ingest | 3,614 / 3,117 / 4,386 | 2,835 / 2,882 / 2,668 | 4.10 / 4.10 / 3.57 | 3.29 / 3.29 / 3.35 |
| | Gateway | 1,983 / 1,655 / 2,697 | 1,736 / 1,836 / 1,670 | 2.25 / 2.17 / 2.20 | 2.01 / 2.10 / 2.10 |
| Bundles: linear packing and sorting, no second copy, more padding (mixed; ratio to the publishers) | Edge, sent | 475 / 449 / 501 | 386 / 496 / 436 | 0.107 / 0.104 / 0.109 | 0.087 / 0.093 / 0.084 |
| Vector AES for tags (density; % of samples) | Edge | 2.8 / 2.1 / 2.9 | 1.0 / 1.4 / 0.7 | | |

### GMAC between nodes

A GMAC of a packet takes 67 ns and SHA-256 about 500. But a keyed hash is computed for each link, at both ends, and the digest only once per node.

- Towards a node, the digest inside the [tag](connections.md#media-datagrams) is a GMAC with a key of that connection. Its result is encrypted, so it needs no nonce.
  The epoch and sequence number would not do as one: a block's parity rows share them, and a publisher chooses them.
- Towards a subscriber it stays SHA-256, so no subscriber has a key that is valid for another. An edge hashes a packet when it first sends it, which also fills the 16 lanes.
- It costs elsewhere. An edge computes both, and with one worker took 4% more in one pair of runs. A gateway with more than about seven node peers per feed hashes more than before (computed).
  A simulation of the two regions took 9.8 s in place of 8.4, because it no longer shares one digest among all hops.
- Without the vector AES instructions a GMAC takes 250 ns. In a profile of `many-feeds.toml` on such a host it was 22% of a gateway, about what SHA-256 would be, and 9% of an edge, which is a loss.
- `low-delay.toml` with 6 feeds gains little: ingests about 3% and gateways 5% against the emulator, and edges nothing. Beside a full build, 6 of 19 runs missed packets before the change and 6 of 19 after it, of 680,387 each.
  Nearly all of those had a late load thread. The worst missed 1,478 before, and 19,221 after, which was not traced. It has not run on a quiet host.
- One hash key for all nodes would save the sender's GMAC, 7% of a gateway (computed). Nodes share no secret, so it was not built.

### Wake-ups

[An earlier attempt](wake-ups.md) at 8 ms for gateways and 16 ms for ingests lost packets in a test that blocks sends for half of every 26 ms. The likely cause:
with prompt answers, a progress message, its report and the repair all pass in one open period, and with late ones each passes by chance. The longer intervals now apply only
after one delay without lag, without more than 10% repairs and below 70% load. That test passes three runs of three. Quarter-size copies of `narrow-paths.toml` and `relay-crash.toml` missed 0 of 15,740,788 and 23,873,818 packets.
In the first of them gateways gain nothing, because their paced links wake them anyway.

### Bundles

Packets too large to share a datagram took a send for every 40 bytes of their range: 11 sends per tick. Padding of up to 3% leaves 7, and raises the access links' overhead from 1.097 to 1.115.
So it applies only where a link may spend 2% on tag lists.

## What failed, or was not built

| Idea | Result |
|---|---|
| Overlap a receiver's GMAC with its copy, write tag lists without a branch, and skip a search of the ring in the check of a pull | Gateways 1,810 / 2,372 / 1,705 before and 1,871 / 2,018 / 1,826 after. No change in the profile, so it was dropped |
| One ring entry per run | Not built. All of the ring is 4 to 6% of a gateway or the load generator, and half of that is searches, which runs would keep |
| Receive into the packet memory, or send without staging | Not built. Each copy is 2 to 3%, and its cache misses would move to the kernel's copy |
| Splice a batch's start too | Not built. The tag list needs a fragment, and 47 packets span 16 or 17 pages of the 17. The copy is 5% of an edge, and shorter sends would cost 7% (computed) |
| One `vmsplice` per tick | Not built. The call is 5% of an edge, and two thirds of that is per page |
| GMAC for subscribers of feeds with few of them | Not built. 5% of an edge in `tournament.toml` (computed), for a second mode on the wire |
| Release the packet memory that a relay has reserved and does not use | [Built later, as a switch](page-faults.md#memory-that-follows-the-feeds). A failover doubles a gateway's feeds within one delay, and fresh pages can stall it |

## What is left

An edge's send of 43 packets takes 13.9 µs, of which 9.6 are in the kernel: three system calls, four atomic operations for each of 15 pages, the route, and the receiver's queue and wake-up.
`udp_roofline` took 7.8 µs for 47, with warm caches and receivers that it need not wake. So an edge reaches about half of it in the steady state, and without any code of its own it would reach about 75%.
The copying send of Linux 6.1 takes 360 ns per packet against 320. Without GRO the roofline took 930 ns and an edge 1,770, nearly all of it in the receivers' part of the kernel.

A relay that carries every feed that it has reserved memory for stays within 50 MB plus 1.3 times the retained bytes: 373 MB for 273 MB of payload, and 79 to 87 MB for 30.
One that carries fewer, such as a venue's second ingest or a gateway with half of the feeds, does so only with [`--on-demand-memory`](page-faults.md#memory-that-follows-the-feeds).
