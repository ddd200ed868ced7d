# SRT from the edges

## Problem

A rights-holder with a plain SRT decoder needed one `subscribe` process and one port at the exchange, whose crash took
it off the air. libsrt sends 16 to 40 streams per core, and all members of its groups must end in one process.

## Who admits and releases

| Option | Verdict |
|---|---|
| A second admission and release path in the edge | Rejected: grants, limits, ranks, keyframe starts and records would exist twice |
| A subscriber per caller, placed by the directory, over UDP | Rejected on paper: it charges another edge's uplink, and hashes and decrypts each packet per caller, an estimated 90 streams per core |
| A subscriber per caller, pinned to its own edge, linked in memory | Chosen. Packets pass by reference, and the plaintext is shared per feed. The worker's load includes the SRT work |

The price is a TLS handshake with itself, about 2 ms per join. In the first surge test, 1,000 callers on one core kept the
edge at 124 callers and 75 to 100% CPU: the handshakes made it look saturated, and refused callers retried each second.
Joins are now paced before any key derivation, and the same core admits 812 callers in 10 s. Both runs shared the host
with other work, the first one more so.

The edge now issues the holder a resumption ticket for itself, so that handshake verifies and signs nothing, and a worker starts 300 joins a second
in place of 100. In `srt-join-burst`, three alternating runs each, the slowest first keyframe went from 4.4 to 4.5 s to 2.7 s, and nobody missed a packet in either.
A wrong guess: that the edges' CPU time would show the ticket's gain. It was 14.8 to 15.1 s before and 14.7 to 15.4 s after, for 1.5% more packets, so the gain that was
measured is that of the rate.

A model-run test found that a hosted subscriber's records need care. It blamed a stalled edge on the holder's host, and
the early release hid a publisher's restart of under 1.3 s, because the next epoch was released before the signal timed out.

## Records from acknowledgements

The first version passed the sender's loss counters to the subscriber's reporter, as for any output. A model-run test showed the result: a cut
of 1.27 s became 0.31 s, a second late, and was the holder's. Nothing covered the time between two connections.

| Problem | Rejected | Chosen |
|---|---|---|
| Releases precede their slots by 0.9 s, and a loss is known only after its slot | Delaying every event of the reporter until its outcome is known: the signal's events then need reordering too | The reporter keeps its early clock and states the lead. A loss carries its slots, and its span is dated back |
| A lost acknowledgement looks like a lost packet | Counting both as a gap | Only a loss report is evidence. Packets stay in the buffer until one can have arrived |
| A stalled edge finds acknowledgements overdue that wait in its socket | A longer timeout after a stall | Overdue is measured up to the time to which the socket has been read |
| A dead edge sends no final report | Continuing the series at the other edge, which needs its index and totals there | Each record names its receiver, and the gateway ends the silence at that receiver's next keyframe |

Any client could claim to be an SRT connection, so that claim names nobody: the network is the cause only if the gateways have missed the edge.

## How an edge learns a passphrase

| Option | Verdict |
|---|---|
| The signed grant in the stream ID | Rejected: the ID is `u=HOLDER,r=FEED`, and people type it into hardware |
| One secret per network or region | Rejected: another file on each edge, and one revoked edge knows every passphrase |
| A passphrase per edge | Rejected: libsrt's groups have one passphrase for all members |
| The holder's key, wrapped for two edges, in an entry that travels like a revocation | Chosen: no new file or protocol. The grant is tied to those edges' keys |

## Protocol findings

- A replayed handshake with another initial sequence number would reuse the keystream, so the handshake's key encrypts
  nothing. The confirmation of the new key also gives the round trip before the first packet, which the timestamps need.
- Wrong guess: that a key refresh with both keys, as libsrt sends it, works at any time. Before its first data packet,
  a libsrt 1.5.1 caller answers it with BADSECRET, because its receiving context still points into the sending one.
  Announcing one key at a time works with 1.5.1 and 1.5.7.
- libsrt notices a timestamp wrap only from packets that it outputs within 30 s before it and 30 to 60 s after it. From 1.5.1 on
  keepalives count too. A silent feed disconnects an older caller then. This is read in its source, not tested against it.
- After a cut, decoders sometimes output a burst 0.3 or 0.73 s late. libsrt's output thread sleeps until its first buffered packet is
  due. That is the newest one after a cut, and the retransmissions of earlier ones do not wake it (`CUDT::tsbpd` in 1.5.1 and 1.5.7). The drop request
  would, but it preceded them. One now follows the retransmissions whenever the decoder holds no earlier packet. The model receiver
  had hidden this, because it woke for every packet.

## Speed

The first measurement met the target of 150 streams per core, so nothing is tuned yet: 181 (150 to 222), against 22 for
libsrt 1.5.7. With GRO at the callers it is 366, so half of the time is the kernel's segmentation on loopback.

## Replacing libsrt in `subscribe`

Not done, because `subscribe`'s outputs document options that the new sender does not have: `mode=rendezvous` (a second handshake state machine),
`packetfilter` (FEC, which the sender refuses), `tsbpdmode=0` and `tlpktdrop=0` (delivery without deadlines, whereas the sender's buffer is ordered by them),
`maxbw`, `inputbw` and `oheadbw` (a rate limit), and `minversion` with peers older than SRT 1.3 (HSv4). Using it only for URLs without those would keep both
paths and give one URL two behaviours. `publish` needs libsrt's receiver in any case.

## A caller's rank

A caller cannot present a ticket. Deriving the subscription's ID from the holder, feed and IP address would make a main and a backup connection replace each
other. Passing tickets between the two edges fails when the one that has it restarts. Only the coordinator knows whether the earlier connection still holds a claim, so
the upper half of the ID names the receiver, and the coordinator transfers one lapsed admission to the new ID. It does so at the request, not at the claim's
notice: otherwise many simultaneous calls would all inherit the same admission, outside the region's budget.

## Groups

Stateless numbering fails: the caller fixes the first sequence number, and closes at a jump beyond its buffer, so a
returning member cannot derive the offset. The edges therefore exchange anchors. Timestamps are part of the anchor,
because the caller drops a packet if another member's successor is due first, even by a microsecond. The group ID is
random and agreed, not derived, so that edges without contact cannot both be members.

The first version stamped with the one-way delay of the member that chose the anchor. The output was 15 ms early when the
nearer member's acceptance had set the caller's time base. The members now compare their acceptances' arrival times.

A libsrt 1.5.7 caller with bonding, 3% loss, round trips of 20 and 50 ms, and three edge crashes with returns:

| Group | Packets | Missing | Median error of the output |
|---|---|---|---|
| Broadcast | 23,582 | 0 | 0.4 ms |
| Backup | 23,647 | 0 | 0.2 ms |
