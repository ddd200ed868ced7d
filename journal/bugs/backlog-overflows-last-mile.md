# A failover at a short delay overflowed a narrow last mile

**Found by** the regressions `third-edge`, `left-edge-does-not-hear` and `port-change-on-narrow-access-link` with further seeds (model-run).

**How it showed.** Each missed up to 4 packets with 1 of 30 seeds.

**Cause.** With a short slack, an edge may send in bursts, for the sake of keyframes. It also sent the backlog of a failover that way, with copies, before any report
could show the queue. The edge that the subscriber had left still sent into the same queue.

**Fix.** Such a backlog leaves evenly at 2.5 times the feed's rate, or as fast as its oldest slot requires (`catch_up_pacer.h`), and without copies while a repair round remains. The first report that shows a
full queue lowers the rate at once. An edge sends no media to a subscriber whose report is overdue by a fifth of the delay.

With 1.6 times the rate, `standby-fails-as-the-source` failed 8 of 48 seeds instead of 1: the margin grew too slowly for the next failure.
Seeds 7000000 to 7000079 confirm that:

| `kMinRateFactor` | Failures of `standby-fails-as-the-source` | Of `port-change-on-narrow-access-link` |
|---|---|---|
| 1.6 | 16 | 2 |
| **2.5** | 2 | 5 |

**Tests.** `ShortSlackEdgeTest.ABacklogLeavesOnlyAsFastAsItsSlotsRequire` and `ASubscriberThatIsCutOffGetsNoMediaUntilItReportsAgain`. With the higher rate, the first one permits 190 packets in 20 ms, and not 140; the independent check of the changed tests (model-run) chose that bound.

**Still open.** `port-change-on-narrow-access-link` misses up to 5 packets with 2 of 108 seeds.
