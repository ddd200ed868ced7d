# A repeated amend removed a second window

**Found by** a model-run tester.

**How it showed.** `amend --remove-window 2` reached no node and advised a repetition, which removed the next window too. A repeated `--remove-feeds`
failed and sent nothing.

**Cause.** The options refer to the rights before the command, and the first run had replaced those.

**Fix.** `grants/SERIAL.pending` names the command and its amendment until a node has confirmed. The same command then only sends that amendment
again, and says so. Applying the options again to the earlier rights was rejected: a later command with the same text would undo the first. Stable
window numbers would have changed the signed format.

**Tests.** `test_repeated_commands_reach_the_nodes_and_change_nothing_twice` and `test_rights_model.py`.

A repetition that may mean something else [fails](later-amend-taken-for-repetition.md).

**Cost.** To apply the same options twice while no node answers, the operator names the serial in place of the name.
