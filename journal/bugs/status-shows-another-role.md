# `status --config` exited with 0 during an outage on a host without a gateway

**Found by** the independent test of the operator's tools (model-run).

**Symptom.** With one admin address for all hosts, it printed "archive archive-west-1 is healthy" while the only edge was dead.

**Cause.** It showed whichever process answered at a gateway's address.

**Fix.** An answer of another role is an error.

**Test.** `test_the_status_of_the_network_fails_if_another_role_has_the_gateways_address`.
