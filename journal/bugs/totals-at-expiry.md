# The last second before a grant's expiry or revocation was missing from the totals

**Found by** the independent records test (model-run): up to 199 released packets were not billed.

**Cause.** The connection closed at once, so no final report could follow. An exit also dropped all but six unacknowledged spans.

**Fix.** The subscriber ends its subscription just before an expiry, with a final report and the same verdict. After a revocation, both ends keep
the closed connection's keys for 10 s, and the edge accepts one final report and nothing else. It sends nothing, so the revocation takes effect as
before. An exit sends up to 150 unacknowledged spans.

**Test.** `test_the_totals_include_the_last_packets_before_a_grant_expires`, `test_the_totals_include_the_last_packets_before_a_revocation`,
`RevokedClientCanSendOnlyAFewLastMessagesAndGetsNothing`, `SendsEveryUnacknowledgedSpanAtTheEnd`.

**Cost.** A holder loses the last 250 ms of its grant.

An exit without any reachable edge is in [bug-exit-while-cut-off.md](exit-while-cut-off.md).

**With a gateway down**, the refusal after a revocation takes 6 s, and the final report billed that wait as gaps. Their spans displaced up to 169 released packets
(found by the independent test of the clients, model-run). The subscription now ends at its last release after an edge's rejection, unless another edge has served it
since. Tests: `TheWaitForTheRefusalAfterARejectionIsNoGap`, `ARejectionThatAnotherEdgeContradictsHidesNoLaterGap`.
