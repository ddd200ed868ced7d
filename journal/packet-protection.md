# Packet protection

## Problem

An edge sends each packet to up to 1,500 peers, and the kernel needs about 270 ns for each copy. AES-GCM per peer costs
530 to 1,050 ns for a full datagram here, so it would cut an edge's capacity to between a third and a fifth. One
authentication key for all subscribers would let any of them forge packets for the others.

Figures come from `bench/micro/connection_benchmark.cpp` on a shared 32-core AMD EPYC VM with OpenSSL 3.0. The machine
was busy, and runs differ by up to a factor of two, so ranges are given.

## Options

| Option | Per packet at a relay | Per packet and peer |
|---|---|---|
| AES-GCM per peer | One decryption | 530–1,050 ns |
| Each relay re-encrypts with its own per-feed key, then tags per peer | 2,600–2,900 ns: hash, decrypt, encrypt, hash | 3–6 ns |
| **The publisher encrypts once; relays only hash and tag** | 1,040–1,180 ns: one hash | 3–6 ns |

The second option was the starting design. It was not built: its figure is the sum of measured parts (hash 1,040–1,180
ns, AES-CTR 260–280 ns). The third removes 60% of a relay's cost per packet, which is most of the work of ingests and
gateways, since they have few peers. It also makes a packet's body the same everywhere, so that the simulator and the
load generator pass references and hash nothing twice.

What it gives up: a subscriber's payload key also opens captures of the same packets on other links, which is content
that it has anyway; an observer can match packets across hops by their bytes, as the clear headers already allowed; and
an edge cannot rotate the key when it drops a subscriber, so revocation waits for the publisher's next rotation. Relays
hold the keys in both options, so "end to end" describes the cost and not the trust.

Between nodes, a [GMAC](relay-speed.md#gmac-between-nodes) has since replaced the hash.

## Review of the tag

This is the author's own review, not an independent one. `tag = AES-128(k, first 16 bytes of SHA-256(body))`, with `k`
exported from TLS for one direction of one connection.

- **Forgery.** It is hash-then-PRF, applied after encryption. After q tags, guessing the tag of a new digest succeeds
  with probability about 1 / (2^128 - q). There is no nonce, so restarts and retransmissions cannot misuse one, and the
  key needs no update. ECB's weakness, equal outputs for equal inputs, only shows that a packet was repeated.
- **Coverage.** The body includes the type byte, flags, epoch, sequence number and timestamp. The feed's name is not in
  it. The layer above must accept an epoch from a peer only if that peer may send it.
- **Reflection and splicing.** Keys differ per direction and connection. Paths share the key on purpose: a copy on
  another path is only a duplicate.
- **Key separation.** The tag key encrypts digests that a publisher can influence, so it is used for nothing else.
- **Replay.** Not detected. Duplicates are normal in bonding, and rings discard them. A replay does postpone the idle
  timeout, so path health must come from control messages.
- **Second preimages.** Against 2^40 observed packets, hitting any one digest takes 2^88 hashes.
- **Collisions: the weak point.** Truncation leaves 64-bit collision resistance. Someone who may publish one feed, and
  can also read and write a link between relays, can search for a packet of their own that collides with a packet
  carrying another feed's epoch and a future sequence number. They publish the first and move its tag to the second. It
  costs about 2^64 hashes per forged packet, and the result decrypts to noise unless they have that feed's key. With
  end-to-end encryption the publisher chooses the hashed bytes exactly; with re-encryption it would need the relay's
  current key. Accepted, because the same adversary can drop the packet at no cost, and recorded in `docs/security.md`.
  The remedy is a two-block MAC over the whole SHA-256: one more AES block per packet and peer, and a 32-byte digest.
  [Fixed later](bugs/digest-collision-across-feeds.md), with the epoch in the second block.
- **Payload encryption.** The CTR block is the sequence number and a 64-bit block counter, and each random key belongs
  to one epoch. It is safe as long as a publisher never seals two payloads under one sequence number and key.
- **Timing.** Tags are compared with `CRYPTO_memcmp`.

## Cipher contexts

Tag keys have one OpenSSL context per connection and direction, allocated on first use. A call with 47 packets takes
136–200 ns on one connection, and 144–264 ns when rotating through 1,500. Control keys use two contexts per thread,
rekeyed when the connection changes: 450–710 ns for a small message. At 20 messages a second per subscriber that is
negligible, and it keeps a connection at 1,010 bytes. Per-connection GCM contexts were not measured.
