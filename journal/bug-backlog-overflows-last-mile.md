# A failover at a short delay overflowed a narrow last mile

**Found by** the regressions `third-edge`, `left-edge-does-not-hear` and `port-change-on-narrow-access-link` with further seeds (model-run).

**How it showed.** Each missed up to 4 packets with 1 of 30 seeds.

**Cause.** With a short slack, an edge may send in bursts, for the sake of keyframes. It also sent the backlog of a failover that way, with copies, before any report
could show the queue. The edge that the subscriber had left still sent into the same queue.

**Fix.** Such a backlog leaves only as fast as its oldest slot requires (`catch_up_pacer.h`), and without copies while a repair round remains. The first report that shows a
full queue lowers the rate at once. An edge sends no media to a subscriber whose report is overdue by a fifth of the delay.

**Tests.** `ShortSlackEdgeTest.ABacklogLeavesOnlyAsFastAsItsSlotsRequire` and `ASubscriberThatIsCutOffGetsNoMediaUntilItReportsAgain`. The three regressions pass those 30 seeds.
