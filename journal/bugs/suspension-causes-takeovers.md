# Two healthy publishers replaced each other while their feed was suspended

**Found by** a model-run tester.

**Symptom.** Up to 13 takeovers in 18 s. Nobody reported the packets of those short epochs as a gap.

**Cause.** An ingest that sheds a feed stops requesting it, and still told the standby that it lacked requested packets.

**Fix.** It reports no stall while it sheds the feed. That left up to five takeovers, because the gateways move the feed between the ingests. So it also tells the standby, in an appended field.
For one delay afterwards, a standby takes over only from a publisher that is silent or lacks input.

**Tests.** `PublisherViews.AnIngestThatShedsAFeedReportsNoStallOfItsPublisher`, `StandbyMonitorTest.IgnoresAStallThatFollowsTheSheddingOfTheFeed`.
