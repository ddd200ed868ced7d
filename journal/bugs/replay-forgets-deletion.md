# A running replay forgot a deletion

**Found by** the independent storage test (model-run).

**How it showed.** A replay lost the two archives that knew of a deletion, continued from a third that had missed it, and returned all 1,000
deleted packets as `complete`.

**Cause.** The client rebuilt its view from the archives that were still connected.

**Fix.** `ReplayFetcher` accumulates the deleted ranges of every listing, and each packet is checked against them when it is written, not only when it
is requested.

**Test.** `Replay.RemembersADeletionAfterItHasLostTheArchivesThatKnowIt`.
