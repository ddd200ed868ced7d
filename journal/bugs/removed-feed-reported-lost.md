# A removed feed was reported as lost

**Found by** the independent check of the fixes (model-run). [An earlier fix](leader-lacks-added-feed.md) caused it.

**Symptom.** An ingest missed the reload that removed a failed feed, and the leader restarted. The feed got a new, open "publisher is lost" event.

**Cause.** Only the leader's memory told a removed feed from one that was added only at the ingest.

**Fix.** The records show the removal: nothing else ends a failure without a later packet, declaration or failure. A leader that lacks such a feed records it only once a publisher airs it.

**Tests.** `ARestartedLeaderRecordsNoEventOfARemovedFeed`, `ARestartedLeaderContinuesTheFailureOfAFeedThatItLacks`.

**Limit.** If the feed had not failed at its removal, a restarted leader records what happens at that ingest, until the ingest reloads.

**Later.** The removal is now a record of its own, and is no longer inferred: `ARestartedLeaderRecordsNoEventOfAFeedThatWasRemovedOffAir`.
