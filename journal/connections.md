# Handshake and connection datagrams

A connection is an authenticated, encrypted and unreliable channel over one to four paths. The *dialler* opens it and
the *acceptor* answers. It carries messages and media packets, and sends no keepalives of its own.
[security.md](../docs/security.md) has the threat model and the limits.

Integers are little-endian. Every datagram starts with the same two bytes.

| Offset | Field |
|---|---|
| 0 | Type: `0x10` media, `0x11` control, `0x12` handshake, `0x13` cookie, `0x14` part, `0x15` media bundle |
| 1 | Selects one of the receiver's *n* workers: (byte mod (2*n* − 1) + 1) / 2. The dialler chooses it. It is 0 towards the dialler and in media. |

The dialler draws a 63-bit connection ID. Bit 0 of the ID field is set in datagrams to the dialler, so two nodes can
dial each other on the same sockets.

## Handshake

```
dialler                                                  acceptor
  flight 1, no cookie      ───────────────────────────►  keeps no state
                           ◄───────────────────────────  flight 0: cookie
  flight 1: ClientHello    ───────────────────────────►  queues the TLS work
                           ◄───────────────────────────  flight 2: ServerHello … Finished
  connected (2 round trips)
  flight 3: Certificate … Finished, first messages  ──►  accepted
                           ◄───────────────────────────  first answers, Confirm frame (3 round trips)
```

The flights are the records of a TLS 1.3 handshake with X25519, Ed25519 certificates at both ends and
`TLS_AES_128_GCM_SHA256`. There is no early data and no HelloRetryRequest. OpenSSL runs the protocol.

- The dialler checks the acceptor's name, node flag, expiry and serial before it sends flight 3.
- Every flight goes twice on every path. Each path has its own cookie, and one working path is enough.
- Only the dialler retransmits; the acceptor answers each repeat. The first three intervals are 1.125 times the cookie's
  round trip plus 5 ms, within 30 to 80 ms. Later ones grow by half, up to 400 ms, or up to a link's failure timeout for
  relays, for publishers, and for subscribers with a delay below 2.4 s. The default timeout is 5 s.
  An admitted subscriber with a delay of at least 2.4 s waits 200 ms, and then 400 ms each time. Its probes wait 120, 300 and then 500 ms.
- After three unanswered transmissions, flights also go in datagrams of 512 bytes, which any MTU from 576 on passes.
- Until the first cookie arrives, a dialler without a [ticket](#resumed-sessions) has no TLS state, and flight 1 holds one zero byte.
- A subscriber that searches for an edge [probes](admission-rules.md#failover) several: each dial stops at its cookie until the
  subscriber continues it. With a delay of at least 2.4 s, a probe is not sent twice.
- A worker whose input has waited for 150 ms is *busy*. It starts two handshakes a second, and answers other diallers twice a
  second with a busy cookie, unless their flight has waited for 1.5 s. They retransmit once a second (publishers every 100 ms), and a probe does not count the node as reachable.
- Any authentic datagram from the acceptor confirms the handshake, and the dialler then frees its TLS state.
- The acceptor keeps up to 32 KiB of control datagrams that arrive before flight 3, and delivers them afterwards.
- The acceptor refuses a certificate of another authority with flight 4, an encrypted TLS alert. It refuses an expired
  or revoked one with a Close frame. Neither is retransmitted: if all copies are lost, the dialler reports a timeout.

### Versions

Both ends name protocol version 4 by ALPN, as `feedrelay/4`; `feedrelay --version` prints it. They list the older names
only to learn the version of a peer, and one that names none speaks version 1. The newer end logs the peer's name and both
versions, and ends the connection. A client of version 3 or earlier shows no reason, and keeps dialling.

Each end also sends its release and its *capabilities* in the TLS extension `0xfffd`, in the ClientHello and in EncryptedExtensions. A
connection has the capabilities that both ends name; none is defined yet. Later releases stay at version 4 by these rules:

| Addition | Rule |
|---|---|
| A field | Append it to a whole message with `visit_appended`. An earlier release ignores it, and does not pass it on. From an earlier release it has its default value |
| A message or frame | Use a new type. An earlier release skips it, and may count it in `invalid_messages` |
| Behavior that needs the peer | Define a capability, and use the behavior only if `Connection::get_capabilities` has it |

### Resumed sessions

A *ticket* holds a pre-shared key for one dialler and one node, that node's identity, and a *token*. The token holds the same
key and the dialler's identity and grant, sealed so that only that node can open it. A dial uses its ticket automatically.

```
dialler                                                  acceptor
  flight 1: token, ClientHello  ──────────────────────►  opens the token, queues the TLS work
                                ◄──────────────────────  flight 2: cookie, ServerHello … Finished
  connected (1 round trip)
  flight 3: Finished, first messages  ────────────────►  accepted
                                ◄──────────────────────  first answers (2 round trips)
```

TLS takes the key as an external PSK. No certificate is sent or verified and nothing is signed; X25519 still gives forward
secrecy. A probe, and a dial with several paths, fetch their cookies first.

| Ticket for | Issued by | When |
|---|---|---|
| The acceptor itself | Every node | After a full handshake |
| An edge | A gateway | For each edge that its directory names to a subscriber |

A node derives one token key per issuer, by HKDF from its private key and the issuer's serial and expiry. An edge sends
each gateway its key. So tickets outlive a restart of either, and no edge can open a token for another.

- A ticket lasts 24 hours. Both ends check expiry and revocation as for a certificate.
- A gateway vouches for clients only. Its revocation ends its tickets, and the connections that they opened.
  A token has only its issuer's serial. So once any node's name is revoked, a restarted edge accepts a gateway's tokens only after it has connected to that gateway.
- If the acceptor cannot use the token, the same ClientHello continues as a full handshake. So does a dial without a ticket:
  after the loss of its frame, to an edge that only another edge has named, or with a grant above about 250 bytes.
- An admitted subscriber or a redialling node marks its token as a failover. Those have their [own queue](trust-rules.md#handshake-limits).

### Handshake and cookie datagrams

| Offset | Bytes | Field |
|---|---|---|
| 2 | 8 | Connection ID |
| 10 | 1 | Path index |
| 11 | 1 | Path count, 1 to 4 |
| 12 | 1 | Flight, 0 to 4. Flight 0 has type `0x13` and no fragment, and sets bit 7 if the acceptor is busy. |
| 13 | 1 | Fragment index |
| 14 | 1 | Fragment count, 1 to 16. Flights 0 and 1 are never fragmented. |
| 15 | 4 | Session ID: drawn by the acceptor for flight 2, and repeated in flights 3 and 4 |
| 19 | 16 | Cookie, in flights 0, 1 and 3, and in a flight 2 that answers a token. Otherwise zero. |
| 35 | 2 | Fragment size, at most 863 |
| 37 | | Fragment. Flight 1 is padded with zeros to 900 bytes, the largest handshake datagram, or to 512, which asks for replies of that size. |

A cookie is the 128-bit SipHash-2-4 of the current 10-second period, the connection ID and the source address and port,
under a random key of the acceptor. It is valid in that period and the next. A flight with neither a valid cookie nor a token gets only a
37-byte cookie datagram in reply.

## Keys

Both ends export 192 bytes from TLS with the label `EXPORTER-feedrelay-v1`. The context is the connection ID with bit 0
clear, followed by the path count. The first 96 bytes protect what the dialler sends, the rest what the acceptor sends.
Each half is six keys of 16 bytes: the media tag key, four control secrets (one per path) and the media hash key.

## Control datagrams

| Offset | Bytes | Field |
|---|---|---|
| 2 | 8 | Connection ID |
| 10 | 1 | Path index. Bit 7 is set if the plaintext is a frame and clear if it is a message. |
| 11 | 8 | Counter, from 0, per path and direction |
| 19 | 1 to 1,324 | Ciphertext. An MTU probe may have 1,437 bytes |
| last | 16 | AES-128-GCM tag |

The first 19 bytes are the associated data. The nonce is the counter followed by four zero bytes. The key is the AES-128
encryption, under the path's control secret, of `counter / 2^22` followed by eight zero bytes, so keys change without
signalling. The receiver accepts each counter once, down to 1,984 below the highest that it has accepted on the path.

Frames are for the connection itself. Unknown ones are ignored.

| First byte | Frame | Content |
|---|---|---|
| 1 | Confirm | None |
| 2 | Close | Reason: 0 closed, 1 idle, 2 handshake timeout, 3 untrusted, 4 expired, 5 revoked |
| 3 | Address token | 16 random bytes, which the dialler sends back |
| 5 | Tag list | A count of at most 94 (1 byte), the first 14 bytes of that many tags, zeros up to 1,322 bytes, and the list's number (2 bytes) |
| 6 | Pause lists | None |
| 7 | MTU probe | Padding |
| 8 | MTU request | The sender's current limit, and whether its previous round failed |
| 9 | MTU answer | The largest size that has arrived, and the bytes of the round's probes |
| 10 | Ticket | The node's identity, the key and the token |
| 11, 12 | Delegation, and its acknowledgement | The token key for the receiver |
| 16 | [Revocations](../docs/security.md#revocation) | A range of the sender's list, whether all the rest is acknowledged, and up to five entries: serial, state, node flag, version, signature and name. Repeated until acknowledged |
| 17 | Revocation acknowledgement | That range and flag, and a digest of the receiver's list. If it equals the sender's, nothing more is sent |
| 18 | Revocation query | An index, a serial or name, and the operator's entry for it |
| 19 | Revocation answer | That index, the node's entry, whether it is on its disk, and whether an unsigned one applies. Asked for a version, the number of amendments with it |
| 20 | Part | A hash, an index, a count and bytes of one of the frames 16 to 23 that exceeds 490 bytes |
| 21 | Entry offer | A number, the sender's digest, and the IDs of up to 48 [amendments](trust-rules.md#how-an-amendment-travels) and SRT grants. Only between nodes, or from the operator |
| 22 | Entry reply | That number, a digest, and for each ID whether the entry is held, requested or deferred |
| 23 | Entry | One that was requested |

A connection closes after 15 s without an authentic datagram. The live links of relays and publishers close after 2
minutes, so that they resume after an outage without a handshake. A restarted acceptor has no keys and stays silent, so the
dialler must notice the silence and dial again.

## Paths and addresses

The dialler's addresses never change. The acceptor starts with the addresses that cookies validated, and replies from
the local address at which each path's datagrams arrive.

When the datagram with a path's highest counter comes from another address, the acceptor delivers it and sends an
address token there, at most one per 10 ms. It keeps using the old address until the token returns, one round trip
later. This covers NAT rebinding, and a path that was down during the handshake.

## Path MTU

Each sender assumes an MTU of 1,500, and measures each path as RFC 8899 describes, without ICMP. A round is a padded probe
and a small request, which the peer answers. Rounds follow the first large packet, control datagrams above 512 bytes, media
above 1,359, and a link's heavy loss, at most once a second while they succeed.

After five answers in a row without the size that is needed, or up to 25 if smaller probes are lost too, the limit becomes the largest of 1,359, 1,232, 780 and 512 bytes
that passed, and both ends log it. Any full-size datagram that arrives meanwhile counts as a success, and the smaller probes that pass in one round must
add up to the size that fails, which the later rounds probe four times. So a full queue or a policer is not taken for a small MTU. Probing continues, and lifts the limit again.

A media or control datagram above the limit is sent as two to four parts of equal size. The link still
[prefers a path](link-protocol.md#paths) that passes full-size packets. Below an MTU of 540 (560 over IPv6), nothing is delivered.

| Offset | Bytes | Field |
|---|---|---|
| 2 | 8 | Connection ID |
| 10 | 1 | Part index |
| 11 | 1 | Part count |
| 12 | 2 | Size of the whole datagram |
| 14 | 4 | The start of its tag, which groups the parts |
| 18 | | The part. The last one overlaps the one before it |

The receiver keeps up to 64 incomplete datagrams per connection, and verifies the tag of the joined one.

## Media datagrams

A media datagram is a packet's body, which is the same on every hop, followed by a 16-byte tag:

```
tag = AES-128(tag key, AES-128(tag key, digest) XOR (epoch, sequence number))
```

| Receiver | Digest | Computed |
|---|---|---|
| A node | AES-128-GMAC of the body, with the media hash key and a nonce of zeros | By both ends of each link |
| A subscriber | The first 16 bytes of the body's SHA-256 | Once per edge, at the first send, and by the subscriber |

The GMAC is never sent in the clear, so its nonce may repeat. Every key belongs to one direction of one connection.

The datagram has no connection ID. The receiver looks up the source address first, and hashes nothing from an unknown one. If
several connections accept media from one address, the one that enabled it last receives it.

A relay or subscriber drops duplicate and expired packets by their header, before it hashes them, and counts them as received
on the path. It always verifies the last packet of a run, which shows that the peer is alive.

### Media bundles

Only datagrams of one size share a UDP GSO send. With more than 800 ms of slack, a batch in which at least a quarter of
the packets differ in size from their predecessors is packed into bundles.

After bytes 0 and 1, a bundle holds whole media datagrams, each behind its size (2 bytes), and then zeros: up to 40, or
up to 320 and 3% of the batch on a link that may have [tag lists](#tag-lists). It is no larger than the largest datagram of its batch. Only the datagrams in it are authenticated, so a bundle
is opened only if it comes from the address of a connection that receives media.

### Tag lists

A tag of 16 zero bytes means that a Tag list frame carries the real one. The datagram is then the same for every peer,
and the kernel sends it from the relay's memory without a copy, which needs Linux 6.5. [link-protocol.md](link-protocol.md#scheduling) says on which links.

A batch of at least 24 packets, all with 1,316 bytes of payload, gets a list before every 47. A list covers the next 94 packets, and
continues at the start of the batch, so in a batch of more than 47 each packet is in two lists.

The receiver keeps the last two lists, and up to 94 packets that they do not cover, for eight more lists. It counts the others in
`unlisted_datagrams`, and requests them like lost ones.

Anyone can forge such packets, so the lists' numbers have to confirm the cause. They rise by one, and by two after the only list of a batch.
A gap of *n* leaves 47 (*n* − 1) packets uncovered, and a list that is out of order 47. Once those packets, and those that came late or without a list,
each exceed 1%, beyond the first 141, the receiver sends Pause lists, and the sender uses tags for two minutes.
