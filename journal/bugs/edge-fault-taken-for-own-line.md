# A subscriber took an edge's reported fault for one of its own line

**Found by** `join-then-kill-with-choked-standby` with seed 2000003 (model-run).

**How it showed.** A joiner stayed a second with a choked edge, beside a tested one, and missed its first keyframe.

**Cause.** A subscriber does not leave a failing link for one that shows loss too, because its own line may cause both. That also applied when the edge itself reported failing links.

**Fix.** Such a report permits the move.

**Test.** `LateSearchTest.ASubscriberLeavesAnEdgeThatReportsItsOwnFaultForASuspectOne`.
