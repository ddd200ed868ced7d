# Edges that join with a token

**Problem.** A new edge needed a key from the authority, an entry in `network.toml` and a reload of the gateways, so nobody
could autoscale for a final. Profiles hold only the trust anchor, and the authority's key must stay offline.

The options below were compared on paper. Only the chosen ones were built.

| Option for the certificate | Verdict |
|---|---|
| The token file holds `count` certificates from the authority | The count is cryptographic, but every host has every edge's key, the file grows by about 700 bytes an edge, and a restart can find its name taken |
| Gateways are intermediate authorities | A client cannot tell a gateway's certificate from an edge's, and the revocation of a gateway would end its edges |
| An X.509 chain through the token | Admission tickets carry one certificate, and the token's own certificate would be usable in TLS |
| The token's key signs the edge's certificate, which embeds the authority's statement (chosen) | One certificate on the wire, as before, and one more signature check, which is cached. The name derives from the edge's key |

| Option for the count | Verdict |
|---|---|
| A majority of the region's gateways | Strict, but a region of two gateways could add no edge after losing one, which is when it needs them |
| A fixed share for each gateway | Strict, but a failed gateway takes its share with it |
| Enrollments in total, on the gateways' disks | An autoscaler would use a token up by scaling in and out, and gateways have no durable state |
| Edges at one time; any gateway that answers can object; rosters merge by a fixed order (chosen) | Exceeded only while the gateways reach neither each other nor the same edges |

| Option for the expiry | Verdict |
|---|---|
| The edges' certificates end with the token | Needs no state, but a short-lived token would stop its edges in mid-match |
| A receipt from each gateway, which the edge keeps (chosen) | Gateways stay stateless. An edge that has joined can return until it or its token is revoked |

**A connection of its own.** The edge enrolls as a client, with a second certificate for the same key. So the relay needs no state for
"connected but not listed", and starts with its whole configuration. To the rest of a gateway, a join is a reload.
The cost is one more connection and two messages a second for each edge and gateway.

**Details that the design first lacked.**

- A restarted gateway has no roster. Without 2 s in which it accepts only running edges, a newcomer could take a running edge's share.
- Ranking by age alone lets two edges that are each known to one gateway displace a third that has already started. Running edges rank first.
- A sibling's roster would list a stopped edge for up to 5 s more, and the records would call it unreachable. A stopped run stays in the roster for 10 s as a tombstone.
- The default `uplink_mbps` of a node is unlimited, with which one joined edge would void its region's budget. A joined edge takes the lowest of the listed ones.

**Figures**, from one run each on loopback, with three cores of a shared VM:

| Measurement | Result |
|---|---|
| From the start of the process to the first accepted subscription | 0.19 s |
| 40 edges started together, until the gateway lists all, and until another region shows all as healthy | 1.0 s and 2.2 s |
| Three crashes and restarts of the region's only gateway, a crash of the serving edge, a stop of the next, and 40 joins and stops | 0 of 10,301 packets missed |
