# Denied clients did not exit with 3

**Found by** a model-run tester, as a regression of [confirmed refusals](../confirmed-refusals.md).

**How it showed.** While the other region's gateway was down, a suspended subscriber retried without end. And a
subscriber or publisher that had once got `forbidden` with a retry time never exited, even when the refusal was final.

**Cause.** A confirmation ended with the contact to the sources. Both clients dropped a verdict with the decision and
the reason of the previous one, and the publisher then closed without telling its process.

**Fix.** A node that has been confirmed goes on refusing holders for good. A verdict that becomes final is reported.

**Tests.** `AHolderIsRefusedAfterTheLossOfTheSourcesUnlessItHasExpiredSince`,
`test_a_holder_without_the_feed_exits_after_the_other_region_has_failed` and
`test_a_publisher_exits_once_its_ingests_know_that_its_refusal_is_final`.

**Remains.** Publishers, holders whose window ends during the outage, and the clients of a node that starts during it
keep retrying. Ending them would end clients whose rights were extended. An expected failure shows the last case.
