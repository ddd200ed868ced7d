# The last second before a grant's expiry was missing from the totals

**Found by** the independent records test (model-run): up to 199 released packets were not billed.

**Cause.** Both ends close the connection at the expiry, so no final report could follow.

**Fix.** The subscriber ends its subscription just before the expiry, with a final report and the same verdict.

**Test.** `test_the_totals_include_the_last_packets_before_a_grant_expires`.

**Cost.** A holder loses the last 250 ms of its grant. After a revocation, or if the subscriber's clock and the transit together are more than 250 ms
late, up to a second is still missing.
