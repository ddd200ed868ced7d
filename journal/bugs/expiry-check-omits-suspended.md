# The expiry check omitted suspended grants

**Found by** the independent test of the operator's tools, by reading (model-run).

**How it showed.** `grants --expiring-days` exited with 0 although a suspended grant was about to expire, so a later `resume` restored nothing.

**Cause.** The check kept only the states `active` and `pending`.

**Fix.** It drops only grants that are revoked or have expired. The latter would make the daily check fail for every contract that has ever ended.

**Test.** `test_grants_reports_a_suspended_one_that_expires`.
