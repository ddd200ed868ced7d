# Telling everybody of a revocation

## Problem

Only nodes read `network.toml`, so no client ever learned that a node's key was revoked. A revoked archive that kept its old file
received all 4,000 packets of a test feed from the publisher's spool, and counted as a copy. Ending a grant took a copy and a reload on
every node.

## Options

Only the chosen one was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Nodes tell clients their unsigned list | The revoked node could declare the honest ones revoked |
| Short-lived node certificates | The authority would have to be online, and the network stops when it is not |
| One signed list with a version, like an X.509 CRL | An operator with a stale `network.toml` would undo other revocations, and every join would download the clients' serials too |
| The list in the TLS handshake | Does not reach open connections, and the size of a flight is bounded |
| One signature per entry, replicated over every connection (chosen) | |

Entries merge by a total order per serial, so neither the order of arrival nor a replay matters. The exchange is in the connection
layer, so live links, bulk channels and the operator's command share it. With an empty list only publishers are sent a frame.

The list belongs to the `Credentials`, so a publisher's saver knows what its live endpoint has heard from an ingest.

## The first contact

Replication alone leaves a race: the revoked archive may answer first, and fetch the backlog. So the saver uses an archive only after
another node has sent its whole list. Saving needs a second archive anyway. The same wait was rejected for ingests, gateways and
replay, where one reachable node must be enough.

A dialler used to report the same reason for its own revocation and for its peer's. Clients treat the former as final, so revoking
one ingest would have stopped a starting publisher. They are now two reasons.
