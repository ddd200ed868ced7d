# A revocation was reported, and was not in force

**Found by** the independent tests of the operator's tools and of admission (model-run).

The invariant: a node confirms only a state that is in force there and on its disk, and the command reports nothing else.

| How it showed | Cause | Fix |
|---|---|---|
| `suspend` from a restored `network.toml` printed "every node has confirmed", and the holder went on receiving | The command signed nothing if the file had the state already, and an acknowledged frame counted as a confirmation | A suspension or resumption is always signed anew. Each node answers a query with the entry that it holds. If that is newer, the command adds it to the file and starts over |
| A node that read an entry at its start forgot it with the next `network.toml` | Its file was written only after a later change | It is written at the start. A failed write is repeated, and is no confirmation |
| Revoking the only reachable node looked like a success | That node's closed connection counted as a confirmation | It counts as nothing, and the command exits with 1 |
| With 60 earlier entries, no node 150 ms away got the new one | The list went oldest first, five entries per round trip, within 2 s | The query carries the new entry. Lists go newest first, in rounds that double, and stop at an equal digest. A node that has answered gets 10 s |
| After `grants/` was lost, `revoke NAME` missed the certificate in use | Only recorded serials were revoked | The command also signs an entry of the name. Certificates now carry their issue time, so that it does not cover later grants |

The command still exits with 0, and a warning, if no node answers at all. It cannot tell that from a stopped network, for which
the change to `network.toml` is all that there is to do.

**Tests.** `revocation_client_test.cpp`, `revocation_test.cpp`, `revocation_file_test.cpp`, `certificate_states_test.cpp` and
`test_revocation_results.py`.

**Cost.** A confirmation waits for an fsync. Release 0.2.0 cannot read a `network.toml` with an entry of a name. Whether such an entry
covers an unrecorded certificate depends on the clocks of the two commands.
