# After a cut, a backlog took 20 s on an idle link

**Found by** the independent check (model-run), with a feed of 1 Mbit/s. The simulator shows it from 0.5 to 8 Mbit/s.

**Wrong guess.** It looked like [the pause of 15 s](backlog-waits-beside-late-live-path.md), but the pause lasted 2 s.

**Cause.** The live path's own catch-up made it late while the backlog was still paused. `BacklogLimiter` took that for the backlog's doing, and resumed from its floor of
0.15 times the feed's rate with the growth that is meant for a known bottleneck. It reached the feed's rate after 12 s.

**Fix.** The limit grows fourfold a second until a channel meets congestion, or the live path becomes late after the backlog has run beside it.

Longest save lag in seconds, as the median and the worst of 12 fresh seeds. The lag includes the outage. No run missed a packet; a row has 20,000 to 1.2 million.

| Link, and outage | Before | After |
|---|---|---|
| Unlimited, feed of 0.5 Mbit/s, 8 s | 28.2, 28.7 | 14.5, 15.0 |
| The same, 1 Mbit/s | 28.2, 28.8 | 14.5, 15.0 |
| The same, 8 Mbit/s | 25.0, 25.2 | 13.8, 13.9 |
| 3 times four feeds of 2 Mbit/s, 10 s | 40.1, 42.3 | 33.4, 35.2 |
| 2 times | 49.8, 50.5 | 48.0, 49.1 |
| 1.4 times | 62.2, 63.7 | 61.8, 62.5 |
| 1.25 times | 67.1, 68.5 | 68.0, 69.4 |

**Also tried.** Doubling each second gave 17.4 s at 1 Mbit/s. Blaming the backlog for any packet that was published after the pause left 28 s in some seeds, in which the
catch-up's lag stayed near the threshold.

**Test.** `Saving.ABacklogGrowsSlowlyOnlyAfterALagThatItMayHaveCaused`.
