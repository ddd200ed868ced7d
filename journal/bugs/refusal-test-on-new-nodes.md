# A test expected one refusal from nodes that had just started

**Found by** CI: `test_a_final_refusal_exits_with_status_3[publish]` sometimes read two `refused` events.

**Cause.** The test was wrong. An ingest [refuses for good](../confirmed-refusals.md) only once a gateway has confirmed its
list, and the test starts its client as soon as the nodes serve metrics. A client that comes earlier reports `forbidden`
with `retry_after_ms`, and then without, as documented.

**Fix.** The test still requires status 3 and exactly one final refusal. Before it, it accepts that one event and no other.
`test_a_publisher_exits_once_its_ingests_know_that_its_refusal_is_final` forces the case.
