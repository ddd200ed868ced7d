# `grants --expiring-days` took a grant that starts much later for a renewal

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** A grant that expired in 2 days was not listed, with status 0, because its holder had another that started in 100 days.

**Cause.** The check compared only expiry times.

**Fix.** A grant is renewed only if others of its name continue it beyond the deadline without a break.

**Test.** `test_a_grant_that_starts_after_a_break_is_no_renewal`.
