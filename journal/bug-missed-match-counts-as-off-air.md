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
still received counted as off air. A publisher that has had a standby now omits its end from its offers, so that outage lasts until an ingest hears a publisher.
That also applied long after the standby had left. The end is now offered if the ingests had reported no standby for longer than the timeout of unaired input (`UnairedEndTest`).

**Limit.** A publisher that reaches no node at all cannot be told from one that is switched off. Only its own health shows that.

**Tests.** `MatchStartTest`, `tests/e2e/test_match_start.py`, and a case in `alerts_test.yml`.

**Still open,** both from the independent check of the fixes (model-run). Neither was attempted: the standby would have to offer its input and its end too.

- Both publishers end in order during an ingest outage. Neither offers an end, so the feed stays `publisher_lost` after the ingest's restart, and the `venue` gap grows.
  The fix of the regression caused this. `TwoPublishersThatEndDuringTheOutageOfferAnEnd` is expected to fail.
- A standby that the ingests did not report before their outage, such as one that starts during it, is unknown to the main publisher, whose end then ends the feed. 13 s of a running match counted as off air.
  `AStandbyThatStartsDuringTheOutagePreventsTheEndOfTheFeed` is expected to fail.
