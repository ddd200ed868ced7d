# A repeated `amend` undid an amendment that only the nodes had

**Found by** a model-run tester.

**How it showed.** The operator's `network.toml` was restored from a copy without the withdrawal of a feed. `amend --priority` reached no node, and its repetition exited with 0. The holder got the withdrawn feed again.

**Cause.** An amendment holds all rights. The first run signed them from the outdated file. The repetition sent that amendment while it asked for the nodes' own, and then discarded theirs as older.

**Fix.** The question sends no entry. The `.pending` file records the confirmed version from which the amendment derives. If the nodes have a later one that the file lacks, the unconfirmed amendments are discarded
with a warning, and the command is applied to the nodes' rights.

**Test.** `test_a_repeated_amend_keeps_an_amendment_that_only_the_nodes_have`.

**Cost.** Another unconfirmed command for that grant has to be repeated too. A node that is reloaded with the outdated file still takes its amendment.
