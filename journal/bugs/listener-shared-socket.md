# One unreachable decoder blocked the other decoders of a listener

## Found by

The independent connector test (model-run).

## Symptom

After the cable of one SRT decoder was pulled, the second decoder of the listener missed 42,153 of 45,000 packets, and no
connection timed out.

## Cause

All decoders shared one blocking UDP socket. Linux charges a datagram to its socket until it leaves the host, so those that waited
for ARP or a slow link filled the send buffer. The RIST listener shared a larger, non-blocking socket, which failed in the same
way once it was full.

## Fix

Each caller has a connected, non-blocking socket on the listener's port (`PeerSocket`). libsrt listens on loopback behind
`ListenerProxy`. A larger shared buffer was rejected, because `net.core.wmem_max` limits it and any size fills. Handing connected
sockets to libsrt was rejected, because an ICMP error ends its receive thread.

## Test

`BlockedLink.DoesNotAffectAnotherDecoderOfAnSrtListener` and `BlockedLink.DoesNotAffectAnotherDecoderOfARistListener`.

## Cost

Each datagram of an SRT listener output crosses loopback once more.
