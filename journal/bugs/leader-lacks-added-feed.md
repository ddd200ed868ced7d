# A feed that the leading gateway lacks was billed to the venue while off air

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** One edit adds a feed and changes the leader's `workers`, so the leader rejects the reload. A holder that waits for the feed gets a false `venue` gap of 11 s.

**Cause.** `FeedRecorder::review` covered the feeds of the leader's own configuration. Ingests named feeds only by their hashes.

**Fix.** An ingest sends the names of its venue's feeds each second. The leader also records those, except the ones that a reload has removed from its own configuration.

**Tests.** `AFeedThatTheLeaderLacksIsOffAirBeforeItsFirstPacket`, `TheFailuresOfAFeedThatTheLeaderLacksAreRecorded`, `AnIngestThatHasNotReloadedDoesNotRestoreRemovedFeeds`.

**Limits.** That gateway's own status still omits the feed (`AGatewayShowsAFeedThatItsConfigurationLacks`, expected to fail), and it counts the feed's silent subscribers in its region as ended.
It cannot hear the ingests of an added venue.

This fix caused [another bug](removed-feed-reported-lost.md).

**Later.** A recorded removal now tells the two cases apart, so that gateway shows the feed and records its subscribers. That test passes, as does `ALeaderRecordsTheSilentSubscriberOfAFeedThatItLacks`.
A gateway whose ingests differ from its leader's now tells it their venues and feeds, and the leader accepts their relayed inputs (`AddedVenueTest`).
