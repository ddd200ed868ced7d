# Handshake

## Problem

A join takes two handshakes in a row, first with a gateway and then with an edge, and should be answered within 500 ms
at the 99th percentile on a 40 ms path with up to 5% loss. An unauthenticated datagram must create no state, and a flood
of handshakes must not delay forwarding.

## Round trips

| Option | Round trips to the first answer | Lossless join |
|---|---|---|
| Cookie, TLS, wait for the acceptor's confirmation, request | 4 | 320 ms (computed) |
| **Cookie, TLS, request together with the last flight** | 3 | 240 ms |
| Cookie only under load | 2 | 160 ms (computed) |

The last lets a forged datagram allocate TLS state. The second is safe because the acceptor is authenticated by then.
Its price is that a refused certificate is reported after `on_connected`, and that messages can overtake the last flight.
The acceptor has to buffer those in any case, since it defers TLS work to `poll`. That buffer also covers a lost last
flight, so the dialler keeps no copies.

Simulated with 5% handshake loss each way, 2,000 joins each: the 99th percentile is 320 ms with independent loss, and
400 ms with bursts of 2 or 10 datagrams that last at most 100 ms.

## Traps

- A dialler that answers every new cookie at once, with two copies, doubles its traffic each round trip behind a NAT
  that changes the port of every datagram. It now answers one cookie per path and retransmission interval.
- An acceptor that restarts, or drops its state, answers a repeated ClientHello with a different flight. The session ID
  keeps the fragments of the two apart.
- An unauthenticated "refused" datagram would be simpler than an encrypted alert, but users treat "untrusted" as final.

## CPU

The acceptor takes 730 to 950 µs per handshake on a shared AMD EPYC VM. Wrapping OpenSSL 3.0's functions, in a run that
took 1,017 µs, gave:

| Step | µs |
|---|---|
| Decoding the peer's certificate | 204 |
| Verifying its signature | 163 |
| Verifying the handshake signature | 154 |
| X25519 key generation and agreement | 116 |
| Key schedule (19 KDF calls) | 76 |
| Signing | 61 |

Decoding, the largest step, happens inside libssl and cannot be cached from outside. Sending no chain keeps it to one
certificate. A per-thread cache of valid certificate signatures, run alternately with the version without it, changed
948, 758 and 906 µs to 782, 568 and 608 µs.

The first rate limit was 1,000 handshakes a second, chosen before measuring. That would have let a flood take most of a
worker. It is now 500 a second, with a burst of 1,000 so that a sudden surge of joins is not slowed.

## A smaller OpenSSL

Among 1,000 processes a handshake found nothing in the CPU cache, and libcrypto alone took 1.2 to 2 ms at each end. At 450
joins a second, with three handshakes each, that was about five cores. "Cannot be cached from outside" above was true,
but the decoding is slow for another reason: OpenSSL 3.0 walks every algorithm of the library context for each
certificate. And its Ed25519 uses 32-bit limbs.

| Option | Verdict |
|---|---|
| Resumption | Not built. A subscriber meets each of its three nodes once |
| Keys for the edges, handed out by the gateway | Not built. A gateway could pose as an edge, and alternatives named by edges would have no key |
| Our own TLS 1.3 or Noise on libsodium | Not built. libsodium is a third of what remains, so it might halve the cost again, for a state machine that nobody has audited |
| No standby when the delay is long | Not built. It saves a third of the handshakes, but moves them to the moment of a failure |
| A provider with only the needed algorithms, and libsodium's signatures and key generation | Chosen. The TLS messages are unchanged |

Filtering only the key types and decoders left 11% of the time in `OSSL_DECODER_CTX_new_for_pkey`, because the walk also
visits ciphers and digests. With all operations filtered it is 3%. libssl silently disables Ed25519 unless an ECDSA
signature can be fetched. The parts were not timed one by one. Alternately, at the acceptor: 757, 721 and 669 µs
before, and 516, 506 and 510 µs after. An earlier series on busier cores gave 569, 778 and 664 against 431, 270 and 403.

That is about 30%, and not the severalfold gain that was the aim. The benchmark repeats one certificate; a new one, and a
ticket, gain more, which was not measured. The rest is spread over libssl's allocations and fetches.

Subscribers used to dial only a gateway's worker 0, which also pulls every feed. With a random worker, the slowest 1% of
1,500 simultaneous requests fell from 651 and 602 ms to 438 and 440 ms, and those of `join-surge` from 557 to 373 ms.

Control datagrams now use intel-ipsec-mb on x86-64: sealing 40 bytes for one of 1,500 peers fell from 472 and 452 ns to
232 and 274 ns.

## Resumed sessions, and the end of the provider

A failover goes to an edge that the subscriber has never met, so TLS's own tickets do not help.

| Option | Verdict |
|---|---|
| One ticket key per region | Not built. Any edge, a revoked one too, could pose as every other edge and client until the key changed |
| A key per edge and gateway, derived from the edge's private key | Chosen. Needs no state at the edge. A gateway can pose as its edges, but it already chooses them and sees the content |
| PSK without X25519 | Not built. It would save two of the operations above (116 µs), and let a gateway or a stolen node key decrypt recorded traffic |
| Early data, which saves another round trip | Not built. It can be replayed, and the address is not validated yet |

At the acceptor, in nine alternate runs on a busy machine: 303 to 560 µs (median 489) with the provider, and without it 703 to 895
(789) for a full handshake and 292 to 361 (313) for a resumed one. A join takes three handshakes, two of them now resumed: 1,415
against 1,467 µs, which is even within the noise. So the provider went. Edges gain a third, and gateways pay 60% more. The
signatures of admission tickets are OpenSSL's again, which was not measured.

OpenSSL 3.0 refuses an external PSK at a server that verifies peers unless it has a session ID context, and at a client that has one.

## Versions

A new type byte would have made old peers time out in silence. With ALPN the handshake completes, and the acceptor can answer
in the three messages whose text version 1 prints. The publisher's refusal is not final, because it would stop recording.
