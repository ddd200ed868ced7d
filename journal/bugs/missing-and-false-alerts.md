# No alert for stopped saving or an unconnected listener, and a false one before a holder's rights

**Found by** a model-run tester.

**How it showed.** With every node scraped, a save lag of 45 s and a listener that never answered raised nothing. A subscriber that waited for its rights raised the critical `FeedrelayFeedNotFlowing`.

**Cause.** The rule for saving read only the publisher's metrics, a listener that has never answered has no delivery record, and no metric told a wait for rights from a fault.

**Fix.** The rules read the archives' save lag and the edges' output states. `subscribe` exports `feedrelay_delivery_feed_awaits_rights`.

**Test.** Four cases in `tests/e2e/alerts_test.yml`.

**Cost.** The listener's alert waits for 15 s, because each start and failover passes through that state.
