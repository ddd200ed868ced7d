# The rules of inputs and outputs

[Inputs and outputs](../docs/inputs-and-outputs.md), [Redundancy](../docs/redundancy.md) and [SRT from the edges](../docs/srt.md) have what users need. These are the exact rules.

## Several senders and receivers

An input takes one encoder at a time. Another one takes over only when the first has been silent for 500 ms. For a
[backup encoder or a second leg](../docs/redundancy.md), give `--input` twice.

| Input | Senders differ by | A second sender, while the first is live |
|---|---|---|
| UDP | Address and port | Its packets are discarded, with `input_packets_discarded` |
| RTP | SSRC, and address and port unless the sequence numbers continue | The same |
| RIST | Flow ID | The same |
| SRT | Connection | It is rejected with code 1409 |

With UDP, RTP and RIST, a newcomer's packets wait during those 500 ms and keep their timestamps, so an encoder that
restarts loses nothing if the network's delay covers the wait. An RTP input also follows a restart of the sequence
numbers without loss, and discards a single packet whose number does not fit. With RTP and RIST, a step of over 3,000 counts
as lost packets if the arrival times and the timestamps have advanced with it.

An SRT or RIST listener output serves eight decoders, and each starts at a keyframe. A ninth is rejected (SRT code 1402)
until one of them leaves or stops answering: for 1 s with SRT, and for `buffer`, `session-timeout` or 500 ms, whichever
is longest, with RIST. Each decoder has a UDP socket of its own, so one whose link is slow or down does not affect the others.

A caller retries forever, also if its host name does not resolve at the start. While it has no answer, it resolves the name
every second and tries each of its addresses for 3 s: IPv4 first, and only those to which the host has a route. An SRT caller whose connection has
stalled calls again at once, and keeps the old connection in case it recovers. A listener on a wildcard replies from the
address that was dialled, unless that is IPv6 link-local; an SRT input does so for up to 64 addresses. It logs a warning, at most every
5 s, for a caller that it rejects or whose passphrase differs, and the caller logs one too.

A `udp://` or `rtp://` output of `subscribe` whose host name does not resolve at the start has no receiver until it does. The name is
tried every second. The output keeps the first answer, and sends to the first address in it that has a route, IPv4 first. Give a decoder that listens
only on IPv6 by its address. Every command raises its soft limit of open files to the hard
limit: an SRT listener output takes 8 for its feed and 2 for each decoder.

## UDP and RTP

| Option | Meaning |
|---|---|
| `localaddr`, `adapter`, `miface` | The local address. For multicast, an interface's name or address: an input takes its group from no other interface, and both ends follow an interface that is created again. Without it, a multicast output follows the routes |
| `localport` | The local port |
| `sources`, `source`; `block` | Comma-separated senders to accept; to ignore. With multicast, `sources` joins source-specifically |
| `ttl`, `dscp`, `iptos`, `broadcast` | Of sent datagrams. The multicast TTL is 16 by default |
| `buffer_size`, `rcvbuf`, `sndbuf` | Socket buffer in bytes; 16 MiB by default |
| `reuse` | Share the address with other programs; on for multicast |
| `max_delay` | RTP input: microseconds to wait for a reordered packet; 30,000 by default, and at most that at a sender's start |
| `pkt_size`, `fifo_size`, `overrun_nonfatal`, `timeout`, `connect`, `bitrate`, `burst_bits`, `multicast`, RTCP ports | Accepted, without effect |

RTP has no RTCP, and repairs nothing with FEC. An input takes MPEG-TS of any payload type, and counts the packets of other types, such as
FEC on the same port, as discarded. Without MPEG-TS, it takes the most frequent type of the first 500 ms. A sequence number
that such a packet has taken from the media's is no loss.

A unicast input queues an unpaced 2 MB keyframe even if `net.core.rmem_max` is
212,992; a multicast or broadcast input needs that limit raised. Without `buffer_size`, the queue grows to 0.5 s of a fast feed's declared bitrate, as far as that limit
permits, and `publish` warns if it holds less than 0.1 s. Datagrams that the kernel drops count as discarded. If it drops more than
400 ms of them, as when the publisher's host freezes, the feed continues in a new epoch. Subscribers then report `signal_lost` and
`epoch_changed`, and not `source_silent`.

## SRT

| Option | Meaning |
|---|---|
| `mode` | `caller`, `listener` or `rendezvous` |
| `adapter`, `port` | The local address and port. Callers or rendezvous URLs with the same local port share one UDP socket, so one's blocked link can delay the others |
| `passphrase`, `pbkeylen` | 10 to 79 characters; the key's size in bytes |
| `streamid` | A caller sends it. A listener rejects callers with any other (code 1403). In the syntax `#!::KEY=VALUE,...`, a caller needs the listener's keys and values, in any order and among any others |
| `latency`, `rcvlatency`, `peerlatency`, `snddropdelay` | Below 10,000, milliseconds, as in srt-live-transmit. Otherwise microseconds, as in ffmpeg |
| `payloadsize`, `pkt_size` | The largest message of an output, 1,316 by default. A larger packet is sent as several |
| `mss` | At least 400 plus the length of `streamid`. Above 1,500 it counts as 1,500 |
| `fc`, `sndbuf`, `conntimeo`, `kmrefreshrate` | Passed to libsrt: 32 to 2,097,152 packets; at least 47,104 bytes; at least 10 ms; 0 or at least 16 packets. `kmrefreshrate` is raised to 131,073 and `kmpreannounce` to 65,536, with a warning |
| `rcvbuf`, `send_buffer_size`, `recv_buffer_size`, `maxbw`, `inputbw`, `mininputbw`, `oheadbw`, `ipttl`, `iptos`, `ipv6only`, `peeridletimeo`, `lossmaxttl`, `minversion`, `retransmitalgo`, `tsbpdmode`, `tlpktdrop`, `nakreport`, `drifttracer`, `packetfilter`, `enforcedencryption`, `kmpreannounce` | Passed to libsrt |
| `transtype`, `congestion`, `messageapi` | Live mode only |
| `timeout`, `listen_timeout`, `linger`, `blocking` | Accepted, without effect |

The buffers hold 65,536 packets by default, which is a latency of 20 s at 35 Mbit/s. When an encoder closes its connection,
libsrt gives up what it holds behind a missing packet, and that counts as lost. What an encoder sends between two connections cannot
be counted, because each starts at a random sequence number. The event `input_loss_unknown` marks every reconnection.

An encoder splits a message that exceeds `mss` minus 44 bytes. If one part is lost, the input loses and counts that message. A libsrt
decoder would stop there, so an output sends MPEG-TS in messages that fit.

A decoder acknowledges a packet that it gives up exactly as one that it has received, so an output cannot count its drops. It reports:

| Field | Counts |
|---|---|
| `certain_drops` | Packets that the output has given up without an acknowledgement |
| `possible_drops` | Further packets that the decoder reported as lost, and did not acknowledge within the latency. Most were repaired |
| `dropped_packets` | The certain drops, and the possible ones whose acknowledgement took the latency plus a round trip. Delivery records use it. It is usually several times too high, and with jitter can miss a drop |

A replay is `incomplete`, with "possible drops", if an acknowledgement was late enough for a drop, given the measured jitter. Its decoder
may still have every packet. A decoder that reports no losses (FEC with `arq:never`) is not covered. On a lossy link, set `latency` to at
least four round trips.

## RIST

| Option | Meaning |
|---|---|
| `profile`, `rist_profile` | `main` (1, the default) or `simple` (0). With `simple`, an input listens and an output calls |
| `secret`, `aes-type`, `key-rotation` | Encryption; 128 bits by default, or 256 |
| `buffer`, `buffer-min`, `buffer-max`, `reorder-buffer`, `rtt`, `rtt-min`, `rtt-max`, `session-timeout`, `keepalive-interval` | Milliseconds, passed to librist. `buffer` and `buffer-max` are at least 20 |
| `bandwidth`, `min-retries`, `max-retries` | Passed to librist: 1 to 4,000,000 kbit/s; 2 to 100 each |
| `virt-dst-port` | Main profile, up to 65,534: the stream that an output sends, or the only one that an input takes. An input discards the others; without the option, it takes any |
| `miface` | The name or address of a multicast group's interface, as with UDP. librist sends by the host's routes, so an output refuses an interface that is not on the group's route |
| `congestion-control`, `cname` | Passed to librist |
| `timing-mode` | Passed to librist by an output. An input accepts only 0 |
| `verbose-level`, `log_level`, `fifo_size`, `overrun_nonfatal`, `pkt_size`, `return-bandwidth`, `weight` | Accepted, without effect |

EAP-SRP (`username`, `password`) and the advanced profile are not supported. `--log-level debug` shows the messages of
libsrt and librist. A RIST sender cannot tell which packets its receiver gave up, nor that a receiver restarted at the
same address and port before it timed out. The simple profile has no sessions, so its output sends regardless of
receivers; it sends its first packet twice, because a librist receiver discards one. An encoder may restart with the same
SSRC. If its new sequence numbers and timestamps are those of an outage, the skipped numbers count as lost.
GStreamer's `ristsink` with `bonding-method=round-robin` repairs the losses of only one of its links; `broadcast` loses nothing.
Once a sender's timestamps have stepped back or jumped ahead, as those of B-frames do, the input schedules its packets by their arrival.

## Timing

A packet is stamped when it reaches `publish`, and leaves `subscribe` one network delay later. An SRT or RIST latency at
either end adds to that.

| Input | Timestamp |
|---|---|
| UDP, RTP | The kernel's receive time. A single input is read every 500th of the delay, between 1 and 5 ms, and each of two inputs every 1 ms |
| SRT, RIST | When the library releases the packet, or should have if `publish` was stalled. A loss of over 400 ms in such a stall starts a new epoch, as with UDP |
| File or pipe | By PCR for MPEG-TS, with up to 10 s between PCRs; otherwise at the feed's declared bitrate. Data that comes later than that is stamped on arrival, and catches up at 1.1 times real time. A pipe follows a live writer whose clock is up to 0.1% fast. A file is read once the feed is accepted. With archives, a pipe is read after 200 ms, unless an ingest has replied that the previous publisher is still stopping |

The output keeps the input's spacing, except that packets due within `--granularity-ms` (2 by default) leave together. One
feed's are at most that much early. Several feeds, or `--outputs`, leave at the same instants, within that much of their slots. Use 0 for a decoder that tolerates no burst at all; it costs two to three times the CPU.

An output never holds up the protocol. A packet that a pipe, a Unix socket or a network output has not taken 18.5 ms
after its slot is dropped and reported as a gap. That also holds if `subscribe` is suspended just before it writes, and if
the interface's queue refuses a UDP or RTP datagram. A queue that drops from its head, as `fq_codel` does, reports nothing.

An SRT or RIST output takes a packet into a queue of its own, with its time of release, by which the decoder schedules it.
What is still in that queue after the decoder's latency is dropped, with `output_packets_dropped`. What the library has already
taken when `subscribe` is suspended is sent when it resumes. If that is later than `buffer`, a RIST output counts the packets of the last 10 ms
before the stall as `possible_drops`.

Any other file has a queue of 64 MiB instead, and is truncated when the first packet
arrives, unless `subscribe` has `--append`, as in its systemd unit. That first fills up an incomplete last MPEG-TS packet with 0xff. Queued
packets that are never written count in `dropped_packets`.

An SRT, RIST or named-pipe receiver may come and go, and starts at a keyframe each time. The reader of a named pipe may
remove it and create it again. If the reader of the
standard output or of another anonymous pipe leaves, that output fails. `subscribe` exits with status 1 once it has no other.

With two inputs, a named pipe waits for its next writer, until both inputs are at their end. That writer catches up
with the previous one's schedule only if it continues the MPEG-TS stream, by its continuity counters or its PCR.

At the end of its input, and on SIGINT or SIGTERM, `publish` runs on until its last packet is delivered and saved. It
waits for saving at most 5 s after a signal, or 5 s without progress after the end of a file; the rest stays in the spool
for the next publisher. A second signal, 100 ms or more later, stops it at once. An SRT or RIST input is first read for its latency or `buffer`
and 100 ms more, so that what it had received at the signal is published. A pipe is read until its packets at the signal are
due, with up to 2 s of those in the kernel's buffer. At the end of the input, the exit status is 1 if a packet was
rejected, or if packets are unsaved and the spool could not take every packet.

## Where a subscription starts

If the first packet of an output, of a new receiver or after a suspension misses its slot, the gap extends to the next
start point.

MPEG-TS may have packets of 188, 192 (M2TS), 204 or 208 bytes, in datagrams of any size.

| Stream | Start points |
|---|---|
| MPEG-TS with H.264, HEVC or MPEG-2 | The datagram that holds the last PAT that is followed by its PMT and then a keyframe: an IDR or other random access picture, or an intra picture or recovery point with its sequence parameters. Of several programs, the first in the PAT with video counts. One whose video is absent for 500 ms at the start, or later for 5 s, is passed over |
| Scrambled or unreadable video, MPEG-4 part 2, AVS, VVC | The same, by `random_access_indicator` |
| Either, without a start point for 5.5 s, or for 1.25 of its last keyframe interval up to 15 s | PATs, at least 200 ms apart |
| MPEG-TS with other video, or none | PATs, at least 200 ms apart |
| MPEG-TS without a PAT for 5.5 s (500 ms if it has no PES packets either) | Every 200 ms |
| Anything else | The first packet, then one every 200 ms |

To know that a PAT is the last one, `publish` holds it and the packets behind it. They keep their timestamps, so the hold
comes out of the time for repair. It is limited to 500 ms at a delay of 2.5 s or more, 125 ms at 1 s and 10 ms at 320 ms.
At the limit, the next keyframe and tables are predicted from their last intervals, so a subscription may start one PAT early or one
keyframe late. A multiplexer that writes a PAT before each keyframe, as ffmpeg does, is recognized after three keyframes
and then held for at most one frame.

## Stream checks

`publish` applies the first-priority checks of ETSI TR 101 290 to each MPEG-TS input, and publishes the stream unchanged. It logs
errors, writes `ts_error` events, and counts them in `feedrelay_input_source_indicator_errors_total`.

| `indicator` | Number | Counted for |
|---|---|---|
| `ts_sync_loss` | 1.1 | Two wrong sync bytes in a row. Five correct ones restore synchronization, and the other checks then start anew |
| `sync_byte_error` | 1.2 | Each wrong sync byte while synchronized |
| `pat_error` | 1.3.a | Each 0.5 s without a valid PAT; another table or a scrambled packet on PID 0 |
| `continuity_count_error` | 1.4 | A lost or reordered packet, or one that is sent more than twice, unless it signals a discontinuity |
| `pmt_error` | 1.5.a | Each 0.5 s without a valid PMT on a PID that the PAT names; a scrambled packet there |
| `pid_error` | 1.6 | Each 5 s without a packet of a PMT's video or audio. Data, subtitles and audio of a special type are exempt |

Intervals are those of arrival at the publisher, and are judged when the next packet arrives. After a pause of 5 s the input is a
new stream, so going off air is no error. Merged legs are checked one by one, before the merge.

## A backup encoder

```sh
feedrelay publish --profile venue.toml --feed match-1 --input udp://10.0.0.5:5000 --input 'srt://:9000'
```

The first input is the main encoder, and the second the backup. They may use any protocols and carry different streams.
Give both the same PIDs and codecs: nothing is remultiplexed, so the decoder sees a jump in the timestamps and continuity
counters. A return or a command first completes the current picture, and ends its last datagram there. That wait ends after 100 ms without video,
or at the [limit for holding a PAT](#where-a-subscription-starts). The next encoder's packets reach the spool after it. An encoder that fails within a picture
leaves it truncated, and ffmpeg's H.264 decoder may then show errors until the second keyframe.

An input is lost when it has had no content for a fifth of the delay, at least 100 ms and at most 500 ms:

| `reason` of `input_lost` | What arrives |
|---|---|
| `silent` | Nothing |
| `stuffing` | Only null packets, tables and bare PCRs. Audio without video is content |
| `damaged` | No 32 MPEG-TS packets in a row that are well-formed and without the error indicator |

In a stream that has never been MPEG-TS, every packet is content. An input that has had no content yet is `waiting`.
The wait for a lost RTP packet extends the timeout by `max_delay`, but at most by the part of the delay above 500 ms.

The feed continues with the backup's first [start point](#where-a-subscription-starts) after the main
encoder's last content. The backup's packets come from a buffer and keep their arrival times, so the timeout comes out of
the time for repair, and the picture waits only for that keyframe. What the main encoder sent after its last content does
not air. While neither input has content, the active one is passed on as it is.

| Return | When |
|---|---|
| `--input-return auto`, the default | At a keyframe, once the main encoder has been healthy for 5 s. Each recent failure doubles that, up to 80 s. If the backup fails meanwhile, at once |
| `--input-return manual` | Only on a command, or when the backup fails |
| `kill -USR1 PID`, `kill -USR2 PID` | Selects the main or the backup encoder, from its next keyframe. It stays the preferred one |

A switch starts no new epoch, and a recording holds what aired. With files, `publish` ends when both have ended.

## Two legs of one stream (SMPTE ST 2022-7)

```sh
feedrelay publish --profile venue.toml --feed match-1 --input-mode merge \
  --input 'rtp://239.1.1.1:5000?localaddr=eth1' --input 'rtp://239.2.1.1:5000?localaddr=eth2'
```

Both legs must have the same RTP headers and payloads, as the standard requires. A leg with another stream is discarded,
with `input_packets_discarded`. They may be 450 ms apart at a delay of 1 s or more, and otherwise just under half the delay.
A packet waits for a missing one for 500 ms after its own arrival, and until half the delay after its timestamp at most. A
leg that returns by a longer route therefore repairs losses only while it is less than half the delay behind the original timestamps.

Timestamps follow the leg that was ahead when the stream began. A packet from the other leg is stamped with its arrival time
less the measured skew, so losses and the failure of either leg shift no release. Each leg has its own `input_lost` and
`input_restored`, and `input_packets_lost` counts what both lost.

### At the decoder

An `rtp://` output takes its SSRC from the feed's name and the packet's epoch, its sequence number from the epoch and the packet's own,
and its timestamp from the source timestamp. So subscribers on different machines write identical datagrams at the same
time, whenever each has started, and a gap of one is a gap in its sequence numbers, however long it is.

The numbers continue when a standby takes over, and when the publisher restarts or corrects its clock. For that, a starting
publisher holds its first input until the ingests have answered, for 500 ms at most. If they answer later, it renumbers before it airs.
The numbers jump only if neither the network nor the publisher's spool has the feed's last packet. The SSRC then changes too, at
every subscriber alike, except in 1 of 256 cases. An output reports each step back with the event `rtp_discontinuity`:

| `reason` | Cause | Effect |
|---|---|---|
| `renumbered` | A new epoch repeats numbers of the same SSRC, usually because a replaced publisher has returned with its last packets | The numbers continue. Those of a subscriber that starts now differ until the publisher has skipped as many, for at most 10 s |
| `step_back` | The numbers jump back with a new SSRC, or no publisher has skipped them within 10 s | All subscribers agree. ffmpeg ignores the SSRC, and discards up to 32,768 packets unless it has `-reorder_queue_size 0` |

## What a caller gets

Each SRT connection is an ordinary subscription at the edge that it calls. Its grant, region, priority, limit and
revocation apply, it starts at a keyframe, and it has [delivery records](../docs/delivery-records.md). A main and a backup
connection count as two.

| Topic | Behaviour |
|---|---|
| Timing | The decoder's output is due at the slot, whatever its latency and distance. A packet that cannot meet its slot is not sent |
| Latency | The larger of the caller's and 30% of the delay. The latter is lowered so that it fills at most half of the decoder's buffer. Packets leave at most half of the delay early |
| Encryption | AES-CTR with the caller's key length. The edge replaces the key at once, and then every 2^24 packets |
| Loss reports | At most one retransmission for each new packet. Keyframes are spread over a quarter of the latency |
| Small `mss` | A larger payload is divided, between TS packets if it consists of them |
| Gaps | The decoder sees only the missing content. The [records](#records) have the gap |
| Silent caller | Disconnected after 5 s |
| Reconnection | Within five minutes of a connection's end or its edge's failure, the same [receiver](#records) keeps its rank at either edge. Like a failover, it needs no room in the region's budget |
| Draining | SIGTERM disconnects callers after 4 s. With `draining = true` they stay, and new ones are refused |
| Suspension | The connection stays open and keeps its rank, without packets |

## Two edges at once

| Decoder | When an edge dies |
|---|---|
| One connection | A gap, until the decoder has noticed and called the other URL |
| Main and backup connections | Both carry the same payloads for the same instants. The decoder's switch decides the gap |
| An SRT group with a member at each URL | Nothing is lost. The member can return, and sends again from its first keyframe on |

A group, broadcast or backup, needs a libsrt that is built with bonding, which Debian's is not. Both members always
carry the whole feed. The caller merges them by sequence number, so the two edges agree on the group ID, the clock, and
each packet's sequence number and timestamp. For that they exchange authenticated states between their `srt_address`es,
ten times a second per member: allow that traffic.

| Case | Result |
|---|---|
| A new group | It is accepted 250 ms later than a single connection |
| The edges cannot reach each other | They offer different group IDs, and the caller keeps only its first member |
| They lose contact, and then the epoch changes | Their numbers or timestamps can differ until the contact returns. One member is then disconnected |
| A payload exceeds the `mss` | It is lost, and recorded as a gap |
| `delay_ms` changes | The output follows only with libsrt's drift correction, after about a minute |

Each member has its own delivery records, which show its gaps even if the other member has filled them.

## Records

The edge reports for the decoder, from its acknowledgements and loss reports. Times are the slots, and a packet counts as released if it was acknowledged in time and was due
before the connection ended.

| Evidence | Record |
|---|---|
| The decoder reports packets as lost, and they cannot be repaired in time | A gap with the cause `unknown`: a link's loss does not show at which end it is |
| Acknowledgements are overdue | The same. If they return without a loss report, the time becomes an [unknown period](../docs/delivery-records.md#unknown-periods) |
| The decoder announces that its buffer is full | A gap of the `output` |
| The edge ran too late | A gap of the `network` |
| A caller closes its connection, its rights end, or an output is removed | The subscription ends |

Any other end of a connection starts a gap, which lasts until the same receiver's next connection has its first keyframe. A receiver is a holder, a feed, and
a caller's IP address or an output's URL. Until it returns, only the first 10 s are a gap and the rest is an unknown period, because it may have stopped.

| End | `reason` | Cause |
|---|---|---|
| The edge has crashed or was stopped | None, or `edge_draining` | `network` if the gateways have missed that edge, otherwise `unknown` |
| The decoder is silent for 5 s | `receiver_silent` | `unknown`. The gap begins with the silence |
| A listener closes its connection | `closed_by_listener` | `output` |
| Others | `timestamp_wrap`, `key_unconfirmed`, `group_conflict`, `edge_unreachable` | `unknown` |

If the receiver has another connection, as a main and backup decoder does, there is no gap: 8 s are an unknown period.

## Trust

The stream ID is public, and only the passphrase authenticates. An SRT grant is a client certificate whose private key
the holder never sees. The passphrase derives from that key, and the signed `[[srt_grants]]` entry holds the key wrapped
under a secret that derives from each of the two edges' own keys. So the entry is no secret.

| Compared with a profile | Consequence |
|---|---|
| The two edges hold the holder's key | Either can subscribe as that holder, even after it is revoked itself. Revoke and reissue the SRT grants of a revoked edge |
| The edge decrypts the feed | It does so with the payload keys that every node relays |
| SRT does not authenticate packets | Whoever is on the path can alter the stream, or end the connection |
| A handshake can be replayed | The replayer takes one of the holder's subscriptions and gets only ciphertext, under a key of its own |
| No forward secrecy | A leaked passphrase decrypts recorded connections |

A caller without a valid address cookie gets no state, and no reply larger than its request. Passphrases are checked on a
thread of their own, for at most 64 callers per worker and 8 per address at a time. A worker starts 300 joins a second.
Other callers wait, and are refused with `cpu_saturated` after 2 s.
