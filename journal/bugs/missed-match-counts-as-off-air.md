# A match that started during a fault counted as off air, without a critical alert

**Found by** the independent tools test (model-run).

**Invariant.** A feed is off air only before its first packet, or after its publisher has ended it.

## A region is cut off

**Symptom.** Its holders missed the whole match, and only warnings fired.

**Cause.** Its gateways kept the open off-air event of the venue's region, and exported it. One such node suppressed
`FeedrelayFeedNotFlowing` for the whole network.

**Fix.** A gateway lists a feed as off air only while it is not isolated and the event's region is reachable. Gateways also export
`feedrelay_network_feed_off_air` for feeds that they do not carry, so a cut during a break raises no critical alert.

## The publisher reaches only the archives

**Symptom.** `status` said `on_air`, and the report had off-air time instead of a `venue` gap.

**Cause.** Gateways learned of packets only from ingests.

**Fix.** A publisher that is no standby, and has had input but no acceptance for one delay, puts the times of its first packet, last
packet and end into its offers. Archives of any region pass them to the gateways, which record them like those of a lost publisher,
unless an ingest has had a publisher on air since.

**Regression.** The independent check of the fixes (model-run) stopped the main publisher during an ingest outage. Its end reached the gateways, and 24 s of a match that its standby
still received counted as off air. [A later fix](paired-end-during-ingest-outage.md) replaced the first remedy.

**Limit.** A publisher that reaches no node at all cannot be told from one that is switched off. Only its own health shows that.

**Tests.** `MatchStartTest`, `tests/e2e/test_match_start.py`, and a case in `alerts_test.yml`.

**Later.** The network view says when a publisher of each feed was last heard: `AnOffAirFeedShowsWhenAPublisherWasLastHeard`.
