# An import compared its rows only with network.toml

**Found by** a model-run tester.

**How it showed.** An import that had reached no node was repeated, reported `unchanged` and sent nothing, so a withdrawn feed kept flowing. With an
older `network.toml`, an amendment that only the nodes had stayed in force. `Channel-9` became a new holder beside a revoked `channel-9`.

**Cause.** The file was taken for the state of the network.

**Fix.** The import first asks the gateways for the entries of the listed holders, with an empty list of its own, so that a dry run sends nothing. It
plans with the newest of both, and always waits until the nodes hold its whole list. If only some gateways answer, it signs unchanged rights anew,
which replaces whatever the others hold. Doing so on every import was rejected, because each would send thousands of entries to every node. A new name
that differs only in case from a client's is an error.

**Tests.** `test_repeated_commands.py` and `test_rights_model.py`.

**Cost.** Five queries for each listed holder and gateway, 64 at a time. An import of existing holders takes up to 6 s longer while nodes are down.
