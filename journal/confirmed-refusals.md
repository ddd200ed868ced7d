# Final refusals need a confirmed list

**Problem.** A client that is refused for good exits with 3, and its unit does not restart it. A node that has just
started, or is cut off, may lack the amendment or the `resume` that makes the refusal wrong.

| Option | Verdict |
|---|---|
| The client waits some seconds before it believes a refusal | No time is long enough for a partition |
| A node refuses nobody in its first seconds | The same |
| Ask a gateway about each client that is to be refused | The first answer is then never final, so `feeds` and `replay` would report an unreachable network |
| Compare digests with a source about once a second (chosen) | A `RevocationFrame` without entries gets an acknowledgement with the digest, also from release 0.3.0 |

A match confirms the list for 3 s. Without one, a node still serves no expired or suspended client, but closes its
connection without a reason, and gives `forbidden` a retry time. A revocation cannot be undone, and is always final.

An ingest or archive asks its region's gateways. A gateway asks those of the other regions, and answers the nodes of its
own only while it is confirmed, or a venue whose hosts start together would confirm itself. Edges ask nobody, because
only the gateways' refusal ends a subscriber.

**Cost.** Two small datagrams a second for each ingest, gateway and archive. In a region that reaches no other, expired
and suspended clients keep retrying, and report their nodes as unreachable.

**Limit.** Nodes that all lack an entry confirm each other: two regions that start before a third, or the nodes of a
network of one region. The simulator's nodes store no entries, and have no sources.
