# Payloads that exceed the MTU

## Problem

ffmpeg's UDP output has 1,472-byte datagrams by default. With a header and a tag they exceed an MTU of 1,500, so IP fragments
them, without GSO. On a path that drops fragments, `largest-payload.toml` missed 28,527 packets and lost the signal, and only a
warning at the publisher named the cause.

## Options

| Option | Drawback |
|---|---|
| Reject such input at once | Breaks the networks on which fragments pass |
| Two packets per datagram, joined by the subscriber and by replay | Changes sequence numbers, the archive format and every reader |
| **Two datagrams per packet on each hop** | A packet is lost if either is, as with IP fragments |

Only the third was built. The scenario now misses nothing in three seeds, nor does it at 5% loss or with mixed sizes.

An earlier version drops parts as malformed, so the sender asks first, when it has its first large packet. Other feeds pay one
comparison per datagram. The packets of that first round trip go whole, and are repaired if fragments are dropped: 325 of
them over all hops of the example network, in a run with ffmpeg. Sending parts until a timeout instead would lose packets to
earlier versions.

## A path with a small MTU

A link that dropped packets above 1,280 bytes got 21 bytes per payload byte, and delivered nothing. Parts now follow a measured
limit, for control datagrams too, and version 2 needs no negotiation.

| Trigger of the measurement | Bytes per payload byte in 10 s |
|---|---|
| The link's own verdict, which took 2.5 s | 4.6 |
| **Also the first large packet, and heavy loss** | 1.2 |

Periodic probes on every link were not built: an edge sends a subscriber about ten batches a second, so they would cost it several
percent. A byte-limited queue drops large probes and passes small ones, as a small MTU does, and splitting would add to its load.
So any full-size datagram that arrives refutes the failure.

The first version asked for a measurement together with the link's padded messages. A busy link sends none, so the only chain
never recovered, and the tests passed by moving to an idle sibling. On a single chain, with the MTU falling to 1,280 on each of six
kinds of link, at three bitrates and three seeds, 53 of 54 runs now miss nothing. One at 0.3 Mbit/s missed 12 packets.
