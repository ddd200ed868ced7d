# Failovers multiplied the copies of feeds, and needed certificates

**Found by** the run on 255 machines, where the relays' input stayed 75% higher after the faults, and traced by a model-run review.

**Cause.** Only admission packed a feed onto few edges.

- A standby group was 5% of an uplink divided by the number of gateways, which rounds to one subscriber. So the subscribers of one copy failed over to many edges, and each opened the feed.
- An edge's routine alternatives, four random ones with each reply, pushed the placement's other edges out of the subscriber's candidates. Every later standby was therefore random too. Only the placement's edges come with resumption tickets, so it also cost both ends a certificate handshake.

**Fix.** Standbys are the edges that carry the feed, and then those that follow the primary edge in the feed's order, as many as the copy needs at a tenth of an uplink each. The gateway estimates a copy's size from its recent requests. The placement's edges stay ahead of routine alternatives.

| Edges' copies, 8 seeds, 360 subscriptions on 10 edges | At first | After a crash of two edges | After a second one |
|---|---|---|---|
| Before | 44 to 50 | 57 to 63 | 62 to 76, mean 71 |
| After | 44 to 51 | 43 to 49 | 44 to 77, mean 54 |

With 1,000 real nodes, the edges' certificate steps after the crash peaked at 1,200 a second in place of 3,100 (one run each). No run of these simulations missed a packet.

**What failed.** One standby for a whole copy, or half of a standby's room: 42 subscribers landed on an edge that was 75% full, and scattered from there. The two worst of the eight seeds above probably still show that, because a copy's first subscribers all get its first standby.

**Test.** `ACrashOfEdgesAddsFewCopiesAndFewCertificateHandshakes`.

**Still open.** Nothing merges the edges' copies once they exist. The gateways' copies have [their own entry](stalls-scatter-edges-over-gateways.md).
