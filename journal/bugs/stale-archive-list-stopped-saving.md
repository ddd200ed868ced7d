# An archive that had missed a reload stopped saving

**Found by** a model-run tester, as a regression of [the removal of archives](removed-archive-counted-as-copy.md).

**How it showed.** One archive missed the reload that added a third, and the other was down. 0 of 500 packets were
saved, although two archives ran.

**Cause.** The publisher took a list from before the addition for a removal.

**Fix.** Each list has its [version](../configuration-order.md), and only a later one can remove an archive.

**Tests.** `RemovedArchive` and `ConfigFile.TheVersionIsTheModificationTimeOfTheFile`.

**Cost.** One field in a message that no release has.
