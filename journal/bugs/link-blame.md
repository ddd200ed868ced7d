# A degraded link was blamed on either party in turn

**Found by** the independent records test (model-run). A policed access link was a third `network`. The dashboard test (model-run) saw lossy and dead
edges blamed on holders.

**Cause.** A link counted as working again as soon as the subscriber had left it. A subscriber cannot tell which end loses packets, and filed a gap
under the edge that it had tried last.

**Fix.** A link that lost what its edge held stays failed for a delay and a second, and its gap keeps that cause while an edge has the feed.
The leader records an edge as impaired when most of its
subscriptions, of several holders, report that. A gap is filed under the edge of one delay earlier.

**Test.** `BlamesTheLastMileForALinkThatFailsInShortBursts`, `FilesAGapUnderTheEdgeFromWhichItsPacketsWereDue`,
`ALastMileGapKeepsItsCauseOnlyWhileAnEdgeHasTheFeed`, `LossAtMostHoldersOfAnEdgeIsTheNetworks`.

**Cost.** A lossy edge with only one holder is still blamed on that holder's last mile.
