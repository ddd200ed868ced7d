# Sending without a copy

## Problem

A third of an edge's time went to allocating, clearing, filling and freeing the kernel's pages, and on a busy host copies that miss
the cache dominated every profile ([slow-host.md](slow-host.md)). The per-peer tag inside each datagram forces that copy.
[edge-ticks.md](edge-ticks.md) had rejected `sendfile`, because it saved a tenth and a separate datagram of tags doubles the loss.

## Send methods

A test program without a protocol sent five 46-packet batches to each of 3,000 sockets every 92 ms, from 8 threads to 12 that compared
the bytes. Each batch began with one datagram per peer. The methods alternated every 460 ms, beside a roofline of 1,507.

| Method | Sender, ns per packet | Receiver | Sender, with one peer per feed | Receiver |
|---|---|---|---|---|
| Stage and copy | 425 | 311 | 582 | 413 |
| Stage in a memfd, `sendfile` | 329 | 202 | 763 | 572 |
| `vmsplice` from the packets' own huge pages, `splice` (chosen) | 263 | 188 | 261 | 408 |
| The same, with `tee` from a pipe per batch | 280 | 186 | 256 | 397 |
| `tee`, with the per-peer datagrams in a send of their own | 311 | 195 | 271 | 428 |
| The same on connected sockets | 285 | 189 | 254 | 426 |

The last two columns have 1,000 sockets. What remains is about 12 µs per send in the IP stack, where no function has 3%.

## Design

- The packet memory holds datagrams back to back as they go on the wire, with a tag of zeros. So nothing is staged, a feed with one
  peer gains too, and the pages live until the slot, which is as long as any receiver needs them.
- A send may have 17 fragments, and the copied start can take two. With 16 spliced pages the kernel returned `EMSGSIZE`. The sender splices
  the longest end of a batch that fits in 15 pages, and copies the three or four packets before it. The protocol counts packets and not
  pages, so that the simulator stays deterministic.
- A tag list is an ordinary encrypted control frame. A plain datagram would save an estimated 3%, but anyone could replace it.
- The first lists held 14 bytes of each digest, which needs no AES. But a publisher could then find a colliding packet of another feed in 2^56
  operations and not 2^64. They hold 14 bytes of each tag. The gains below were measured before that change.
- Each list covers two sends. In the first version the first send of a batch had only one list, so it kept its tags on lossy links, and 62% of an
  edge's sends were spliced at 3% loss. Now the last list covers the first send too, the receiver keeps its packets until then, and 87% are.
- A link whose packets overtake their lists would look lossy, and then clean again. So the receiver, which knows the cause, asks for a pause.

## Gains

The host's speed changes more between two runs than these changes do. So each was switched on and off every 172 ms within one run, and
`perf` samples were counted by phase. The figures are busy cores, from one run each. "Tournament" is `final-match.toml` without its events.

| Change | Scenario | Edges | Gateways | Load generator | Others |
|---|---|---|---|---|---|
| Tag lists and splicing | `edge-density` | 3.70 to 3.06 | | 4.89 to 4.34 | |
| The same | Tournament | 4.97 to 4.26 | 3.41 to 2.90 | 4.54 to 4.41 | |
| CRC-64 in place of the load generator's comparison | Tournament | | | 4.74 to 4.21 | |
| Three GRO batches per read in place of 16 | Tournament | 4.14 to 4.13 | 2.82 to 2.75 | 4.08 to 4.00 | Archives 2.35 to 2.26 |
| Not adopted: non-temporal stores into the packet memory | Tournament | 5.38 to 5.40 | 3.72 to 3.63 | 5.25 to 5.04 | Archives 2.73 to 2.60 |
| Not adopted: an iovec per body and tag, without staging | Tournament | 5.38 to 5.60 | 3.72 to 3.79 | | |
| Not adopted: the emulator wakes every 4 ms | Tournament | | | | Emulator 1.69 to 1.40 |

Non-temporal stores are 2.3 times as fast in a microbenchmark, but need x86 intrinsics. The emulator's interval would lengthen every link.
The new layout of the packet memory was in both phases, so its own gain is not known. [density-gains.md](density-gains.md) compares whole builds.

The lists add 2.1% of traffic, so the backbone, venue links, last miles below 130 Mbit/s and uplinks above 80% keep their tags.

## Where the time goes

On a host at half speed, an edge of `edge-density.toml` takes 380 to 470 ns per packet in steady state. The kernel has 72% of that, and no function
in it more than 3.3%. Copying the start of each send takes 6%, the relay's own code 19%, and cryptography 3%. The 6,000 handshakes at the start add
about a tenth to a run. On that host, 70% of a roofline of 1,507 is 363 ns for the whole run, of which the sender without a protocol
already needs 263.
