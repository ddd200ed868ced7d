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

**Cost.** Two small datagrams a second for each ingest, gateway and archive. A client that an unconfirmed node denies keeps
retrying, and reports its nodes as unreachable.

**A node that has lost its sources.** At first no refusal was final then, so the failure of another region kept
suspended holders from exiting. Such a node cannot tell that failure from a partition with a `resume` on the other side.
But its list was current while it ran, and a command that does not reach it says so. It therefore refuses holders for
good again, with two exceptions. A window that has ended since the last match may have been extended for extra time. And
for 3 s after its first such refusal, the process may only have been paused. Publishers always keep retrying, because
their exit ends the recording. The cost: a holder whose `resume` has not reached its isolated region exits with 3, as in
0.3.0.

**Limit.** Nodes that all lack an entry confirm each other: two regions that start before a third, or the nodes of a
network of one region. The simulator's nodes store no entries, and have no sources.
