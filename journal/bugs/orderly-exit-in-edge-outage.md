# A subscriber that exited while its edges were down was billed as silent

**Found by** a model-run tester.

**How it showed.** Its bill had 285 of 495 packets and a growing `unreported` gap, and the network stayed `affected`.

**Cause.** The final report went only to edges, although the subscriber reached both gateways.

**Fix.** Without a working edge it goes to the gateways too, which record it themselves.

**Test.** `test_a_subscriber_that_exits_while_its_edges_are_down_reports_to_a_gateway`, `AGatewayRecordsAFinalReportThatReachedNoEdge`.

**Cost.** A gateway of 0.3.0 counts the report as an invalid message. It is sent in several copies and still not acknowledged: a subscriber that reaches no node stores it for its next run.
