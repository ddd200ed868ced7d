# Upgrades within one protocol version

**Problem.** Three releases had three protocols, and each upgrade needed every company to restart together.

| Option for fields | Verdict |
|---|---|
| A tag and a length for every field | Extends nested values too, but adds about two bytes to each field of the link messages, and needs a second codec beside that of the stored formats |
| Append to whole messages (chosen) | Free until it is used. A field of a list's elements needs a parallel list, as in the record files |

| Option for capabilities | Verdict |
|---|---|
| One ALPN name for each set | The names multiply, and a peer learns only the selected one |
| A frame after the handshake | Needs its own retransmission, and the first messages would leave before the answer |
| A TLS extension (chosen) | 12 bytes in each of two flights. Authenticated, and known when the connection is established, also with a ticket |

Clients' versions reach a gateway only for some seconds after `status --versions`. With every refresh, 1,000 edges would add hundreds of kB.

**Older peers.** The replies in the formats of versions 1 and 2 were deleted, and none was written for version 3. Not selecting its ALPN name would give such a client the reason `protocol_version_mismatch`,
but with a log line that tells it to upgrade the node, and the node would never learn the client's name. So the node completes the handshake, closes it, and lists the client as `refused`.

**Test.** `tests/e2e/test_upgrade.py` replaces every node, under load, by a build that appends a field to each message and gives every 50th an unknown type. The linker's `--wrap` makes that build from the same objects.
