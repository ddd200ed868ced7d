# An edge without gateways kept its SRT receivers

**Found by** a model-run tester.

**Symptom.** A listener got nothing for as long as its edge was cut off, while the other edge stayed `standby`. Keepalives held callers too.

**Cause.** Nothing ended a session whose edge could not deliver.

**Fix.** After 3 s without a gateway, and after its last packet's slot, the edge disconnects a receiver as `edge_isolated`, unless the other edge has no gateway either.

**Test.** `test_receivers_leave_an_edge_without_gateways_only_if_the_other_edge_has_one`, `SrtEdgeMonitorTest`.

**Cost.** A new pair of control packets between SRT ports. An edge that does not answer them, such as one of 0.3.0, counts as able to deliver.
