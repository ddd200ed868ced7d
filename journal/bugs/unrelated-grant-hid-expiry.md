# Any grant of the same name counted as a renewal

**Found by** a model-run tester.

**How it showed.** `grants --expiring-days` exited with 0 although a grant ended in two days, because its holder had another for a different region,
venue or feed.

**Cause.** Renewals were keyed by the name alone.

**Fix.** Each feed of the grant's last windows has to continue without a break, in windows for the same region or venue.

**Tests.** `test_only_the_same_feeds_in_the_same_region_renew_a_grant`.

**Cost.** A renewal with fewer feeds is now reported.
