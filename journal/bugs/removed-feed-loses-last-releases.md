# The totals of a removed feed lacked its last releases

**Found by** a model-run test, as status 1 of `report` for two minutes after the reload. The attempt to reproduce that showed a worse fault: in three of three runs the
status was 0, and the totals lacked the last 0.7 to 1.4 s.

**Causes.** Gateways ignored every report of a feed that had left the configuration, the final one too. The leader then abandoned its own version of the open record. A
gateway that had heard one more report kept a longer version, which prevails, and which stayed open.

**Fix.** The spans with releases are still recorded, and the first one without any ends the subscription. A gateway publishes its longer version in answer to an abandoned
one, as it did for a silent one. That also covers a revoked subscriber whose last report misses the leader.

**Tests.** `TheLastReleasesOfARemovedFeedCountAndEndItsSubscriptions`, `ASubscriptionOfARemovedFeedEndsAtAGatewayThatHeardItLaterThanTheLeader`,
`test_the_report_has_every_byte_of_a_feed_that_is_removed_on_air`.
