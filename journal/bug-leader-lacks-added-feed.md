# A feed that the leading gateway lacks is billed to the venue while off air (open)

**Found by** the independent test of the operator's tools (model-run).

**How it shows.** One edit adds a feed and changes the leader's `workers`, so the leader rejects the reload. A holder that waits for the feed gets a false `venue` gap of 11 s.

**Cause.** `FeedRecorder::review` covers the feeds of the leader's own configuration. Ingests name feeds only by their hashes.

**Attempt.** None yet. A sibling would have to record the feeds that its leader lacks. Until then, restart a gateway that has rejected a reload.

**Test.** `AFeedThatTheLeaderLacksIsOffAirBeforeItsFirstPacket` is expected to fail.
