# Publishers that exit as standbys do not end a lost feed

**Found by** the independent test of the operator's tools (model-run).

**Symptom.** Both publishers were killed, restarted without input as standbys, and exited in order. The feed stayed `publisher_lost` until the next match.

**Cause.** Ingests record the end of an accepted publisher only.

**Open.** The outage lasts until a publisher is accepted, and sends or exits in order.

**Attempt, reverted.** A standby without input offered its end to the archives if the ingests had lost the active publisher. But it cannot tell whether it is the last one. The independent check of the fixes
(model-run) restarted it while the other publisher was cut off, or waited for a failed encoder. The outage then counted as off air or as a `network` gap, without an alert, which is worse.

**Tests.** `AStandbyWithoutInputEndsTheFeedOnlyIfTheActivePublisherIsLost` (expected failure), `AStandbyWithoutInputDoesNotEndTheFeedOfADisconnectedPublisher`.

**Later.** Fixed by a roster of spools at the gateways, which ends a lost feed once every publisher of the match has exited in order. Tests: `PublisherPairTest`, `test_a_lost_feed_ends_when_both_publishers_have_exited_as_standbys`.
