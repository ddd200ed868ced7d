# Pages that a receiver on the same host still references

## Problem

A [zero-copy send](zero-copy.md) to a socket on the same host queues references to the edge's pages. A subscriber that read its socket
late got whatever had replaced its packets: other feeds' headers and encrypted payloads, and the edge's descriptors.

## Options

| Option | Result |
|---|---|
| Copy for local destinations | Not built. A container behind a veth pair looks remote, and still gets the references |
| Discard each 256 KiB chunk on release | Not built. It splits the huge pages; the last row below shows what small pages cost |
| Discard a 2 MiB slab when all of its chunks are released (chosen) | Below |

A program filled the packet memory and released it after 2.5 s of the given rate, three times each way, alternately, on a busy host.

| Held rate | Reused pages, ns per packet | Discarded pages | Longest batch of 47, reused | Discarded |
|---|---|---|---|---|
| 550 Mbit/s, mostly huge pages | 227–262 | 190–254 | 0.11 ms | 0.68 ms |
| 27.5 Mbit/s, small pages | 109–192 | 1,042–1,156 | 0.14 ms | 0.87 ms |

The cost is per packet received, not per subscriber: at most 0.25% of a core per feed. Only edges pay it, because all other
receivers are nodes. One retained packet now holds back a slab, and no longer a chunk.
