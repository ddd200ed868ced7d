# `status --versions` omitted replay clients

**Found by** a model-run tester.

**How it showed.** A holder that ran `replay --follow` was not listed, and the status was 0.

**Cause.** A node's summary had only the clients of its relay endpoint.

**Fix.** An archive adds those of its bulk endpoint.

**Test.** `test_status_lists_the_versions_of_all_nodes_and_clients`.

**Cost.** None.
