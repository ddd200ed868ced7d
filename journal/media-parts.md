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
