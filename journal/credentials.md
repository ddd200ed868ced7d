# Certificates and their verification

**Problem.** A surge is thousands of handshakes in seconds, on the cores that also forward packets. Each must establish
who the peer is and what it may do, without asking a central service.

**Design.** One Ed25519 authority signs every certificate directly. A private extension holds the node flag and the
grant, in the encoding of control messages. Revocation is a list of serials in `network.toml`.

**Options.** Thread CPU time per mutual TLS 1.3 handshake over a BIO pair, OpenSSL 3.0, AMD EPYC; three alternating runs
of 300 handshakes.

| Verification | Acceptor | Bytes from dialler / acceptor |
|---|---|---|
| OpenSSL's chain building, with the chain sent automatically | 1,144 to 1,153 µs | 851 / 870 |
| One signature check against the trust anchor; the leaf alone is sent | 802 to 814 µs | 581 / 600 |

The second was chosen. It also makes "a client acts as an authority" impossible by construction, since no certificate but
the anchor is ever an issuer, and it leaves expiry to the protocol's clock, which the simulator controls. The two changes
were not timed apart. Decoding one PEM certificate takes 165 µs, so much of what remains is OpenSSL 3.0's key decoder.

**Signature cache.** Each thread remembers the certificates that it has verified, by digest. In alternating runs of the
whole connection layer, the acceptor went from 948, 758 and 906 µs to 782, 568 and 608 µs for a certificate that recurs.

**Cost.** There are no intermediate authorities and no rotation of the authority: replacing it means new keys for all.

## The default start of a grant

With `--not-before` as an option only, a grant that was issued after a recording still replayed all 1,000 of its packets.

| Default | Problem |
|---|---|
| No start | An operator who forgets the option gives away the whole archive, and nothing shows it |
| `--not-before now` | A new profile is refused for one delay, and for longer if the operator's clock is ahead of the edges' |
| **The time of issue, for replay only** | Chosen. A renewal needs the option, but its omission is visible and can be undone |
