# A repeated import was confirmed although no node had stored it

**Found by** a model-run tester.

**How it showed.** No node could write its state. The import exited with 1, its repetition with 0 and "every node has confirmed", and after a restart of the nodes the holder got the withdrawn feed.

**Cause.** The import sends only what the gateways lack, and an entry in a gateway's memory counted as delivered. With nothing to send, no node was asked for the state of its storage.

**Fix.** If a gateway answers that it cannot store its entries, none of them counts as delivered.

**Test.** `test_a_repeated_import_fails_while_no_node_can_store_it`.

**Cost.** Such an import sends all of its holders' entries again.

The same tester restored the operator's directory from the documented backup, which lacked `network.toml`. `grants` then listed a revoked holder as `active`. The guide now names the whole directory.
