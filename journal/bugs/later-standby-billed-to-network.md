# A takeover by a later standby was billed to the network

**Found by** a model-run tester.

**How it showed.** With a standby whose copy was 4 s later, each holder had 0.7 s of `network`, although no packet was missing.

**Cause.** The join replaced the last packets of the old epoch. Their time is recorded as on air, and the edge lacked the feed then too.

**Fix.** An exact join without a missed packet proves that nothing was withheld, so the subscriber reports the wait as the venue's.

**Test.** `TheWaitForAnExactJoinIsTheVenuesUnlessPacketsWereMissed`.

**Cost.** None.
