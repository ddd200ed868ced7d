# One gateway's fault became a false record

**Found by** the independent records test (model-run). An exit during a gateway's restart was an hour's outage. A paused gateway dated a gap 17 s
late. A leader without its backbone marked the other region as down.

**Cause.** An edge sent a final report once. A gateway dated queued reports by their processing. Only the leader copied from other regions.

**Fix.** Edges repeat final reports. A gateway ignores the reports of the 300 ms after a pause, which their senders repeat. Other gateways copy from
the regions that do not answer the leader, and tell it so.

**Test.** `ReportForwarder.RepeatsOnlyAFinalReportAfterItsSenderHasLeft`, `APausedGatewayDatesNoRecordByItsQueue`,
`ALeaderWithoutItsBackboneReliesOnItsSibling`.

**Cost.** Ten repetitions of each final report. When a region returns, each gateway of the others may copy its ledger once.
