# A node that started during a DNS outage was never restarted

**Found by** a model-run tester. It exited with 2, which the unit takes as final.

**Cause.** The reader of `network.toml` dropped `Error::is_transient`, and `relay` and `archive` ignored it.

**Fix.** The flag is kept. For a node, every failed lookup is transient, because another node's name is also missing
while that host is replaced.

**Test.** `test_a_host_name_without_an_address_lets_the_unit_restart_a_node`.

**Cost.** A node with a mistyped name restarts every second. `check` still exits with 2 for it.
