# A keyframe missed its slot on a site with many outputs of one feed

**Found by** [the surge on separate machines](../time-table-on-machines.md). Sites with 25 to 40 outputs of one feed reported about 30,000 packets as `host_late`, all at keyframes.

**Cause.** The [pool of release threads](../shared-release-threads.md) spreads a burst over the cores by feed. So one thread decrypted and wrote a keyframe for every output, up to 13,400 datagrams in 18 ms, while the other cores were idle.

**Fix.** Each output of a release is a task of `LoopPool::run_tasks`. The feed's thread runs them in order. The threads that join a pool after 2 ms of work take those that have not started, so an ordinary frame wakes nobody.

**Result.** `bench/run.sh site_cost --only many-outputs` writes bursts of 340 packets to 40 decoders without GRO. It ran on four cores, old and new alternately, and each run checked 835,840 packets.
The host has eight cores, and the decoders count their own waits as misses.

| Load average | Missed before | After | Spread of 99%, ms: before | After |
|---|---|---|---|---|
| 15 to 34 | 152,795 / 175,086 / 103,541 | 0 / 0 / 0 | 21 / 43 / 20 | 8 / 11 / 7 |
| 45 to 50 | 467,619 / 304,507 / 298,800 | 42,300 / 0 / 93,490 | 74 / 56 / 20 | 33 / 9 / 70 |
| 46 to 54, at nice -5 | 313,130 / 283,799 / 312,886 | 0 / 20,662 / 3,182 | 24 / 22 / 26 | 9 / 17 / 11 |

**Cost.** In the first row, 0.15 to 0.17 cores against 0.16. A feed with several outputs takes the pool's mutex once for each in every release. If it is the site's only feed, it now also sets and cancels the helpers' timer.

**Not fixed.** One output is still written by one thread, so a frame of more than about 7,000 packets can have a gap. The separate machines were not run again.

**Tests.** `LoopPoolTest.TheTasksOfASingleLoopUseEveryThread`, and `ALoopOnAHelperThreadGetsHelpWithItsTasksAfterTheMainThreadHasFinished`.
