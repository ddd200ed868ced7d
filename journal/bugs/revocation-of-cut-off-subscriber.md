# Revoking a cut-off subscriber erased its gap, or let it grow for an hour

**Found by** the independent clients test (model-run), as a lead.

**How it shows.** A revocation 5 or 8 s into an access cut left no gap and an availability of 100%. After 25 s, the gap grew beyond the revocation.

**Cause.** A gateway ended a rejected subscription at its last report. An edge reported a rejection only for an open connection, and also when its
own certificate was at fault. The subscription also ended before its final report could arrive, so the totals were briefly incomplete.
And a final report omitted the span at the standby edge, which had already been recorded and so stayed open.

**Fix.** A subscription that was silent ends at the rejection, and any other one with its final report or after 3 s. An edge checks the
certificates of the clients that it has lost once a second, for an hour. A refusal discards only spans that were never sent on a link that the edge had confirmed. The independent test of that fix (model-run) showed a false
`unreported` gap without the last condition, while a gateway was down.

**Test.** `ARefusalWithdrawsNoSpanThatAnotherEdgeHasReceived`,
`ARevocationEndsTheGapOfACutOffSubscriberWithoutErasingIt`, `ARevokedSubscriptionWaitsForItsFinalReportAndHasNoGapWithoutOne`,
`ARejectionDoesNotEndASubscriptionThatKeepsReporting`, `ReportsTheEndOfAClientsRightsOnceAndNotThatOfItsOwn`,
`test_the_totals_include_the_last_packets_before_a_revocation`, `test_the_totals_are_complete_after_a_revocation_while_a_gateway_is_down`.

The edge's list of lost clients did not outlast restarts, and [has been replaced](gap-outlasts-grant-after-restart.md).
