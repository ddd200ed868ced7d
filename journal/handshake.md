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
