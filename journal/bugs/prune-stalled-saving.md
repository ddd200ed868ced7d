# `prune` stopped saving on all archives

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** Pruning a two-hour match raised the save lag of a live feed to 35 to 44 s, raised `disk_stalled`, and exited with 1.

**Cause.** All 72,000 hole punches were queued at once on the write thread, ahead of every commit and of the manifest.

**Fix.** Space is freed in jobs of at most 128 holes, one job at a time, between commits. A segment whose other feeds are deleted meanwhile is unlinked instead.

**Test.** `SegmentLog.CommitsWhileItFreesThousandsOfBlocks`.

**Cost.** A large deletion returns before all of its space is free.
