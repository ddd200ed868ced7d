# Why four mechanisms repeat lost messages

**Problem.** A review counted four implementations of reliable transfer, and asked for one. They were compared by reading, and no merge was built. A search for duplicate
lines found none of their logic repeated.

| Mechanism | Lines | What has to arrive | Between | Its state outlasts |
|---|---|---|---|---|
| `transport/bulk` | 1,050 | Every message, at up to 40 Gbit/s, yielding to live traffic | The two ends of one connection | Nothing |
| `records/replicator` | 175 | The newest version of each record | Gateways and archives, on their live connections | A reconnection |
| `records/file_copier` | About 150 of 610 | Each file once, at 3 MB/s | Archives, through their gateways | A restart |
| `roles/protocol/report_resender` | 80 | Each span, until a gateway has recorded it | A subscriber and its region, through any edge | The process |

Only the first is a transport. The others acknowledge an effect: a merge, a stored file, a record. On a bulk channel they would still need their cursors and repeated
requests, because a channel that closes forgets what it held.

| Merge | Verdict |
|---|---|
| The replicator on bulk channels | It would lose about 25 lines that split a reply. A reliable queue would deliver superseded versions after a cut, ahead of the current ones. Its requests also show that a region is alive, and gateways have no bulk endpoint |
| The report resender on a bulk channel | The edge would acknowledge a span that no gateway has. It already shares its messages with the running subscription's reporter |
| The file copier on the archives' bulk links | The only real overlap: envelopes, parts and a timeout. But a message has at most 32 MiB, so offsets stay, and the files belong to another thread than those links. Nodes of protocol version 4 request files through gateways, so a rolling upgrade needs both paths, which is more code |
| Records over TLS and TCP | A second port and handshake on every gateway, and no use of the second path during a cut |

**Decision.** All four stay. The next protocol version is the time to move the file copier, which then also deletes `ArchiveEnvelope` and its routing in gateways.
