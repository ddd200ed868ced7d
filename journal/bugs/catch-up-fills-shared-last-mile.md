# A catch-up filled a narrow link with packets that could not help

**Found by** simulations of sites with one `subscribe` process per feed ([late skips](../late-skips.md)), and by seed 1000000 of `brief-backbone-cut` (model-run).

**How it showed.** After a cut, sites with 1.27 to 1.5 times their feeds' rate missed thousands of packets that had a healthy path.

**The invariant.** A link whose capacity is unknown or used up carries each packet once, and only packets that can meet their slots. Three things broke it.

| Cause | Fix |
|---|---|
| The edge split the backlog only when it next sent a progress message. The first batch after a blackout was therefore 0.3 s of the feed, with 50 ms left. Two of them were a queue of 220 ms, behind which the edge seemed to have failed | A subscriber's request splits the backlog at once |
| The first batches of a backlog got copies, at five times the feed's rate in total. Only links with a short slack were exempt | No last hop copies a backlog while a repair round remains |
| A train measures the bottleneck's rate, which is several times that of one feed on a shared link. So each process hedged on up to three edges, and gateways did the same on a full path | A link whose messages wait in a queue has no spare capacity. No hedge starts or stays on it, and a move to it needs a clearly better offer |

Generated cuts of 0.4 to 4 s, with two or four feeds, delays of 1.5 or 2.5 s, round trips of 1 to 60 ms, and queues of 50 ms to 3 s. Each row adds to those above it.

| Change | Failed of the 40 seeds that guided the work | Missed of 4,629,599 |
|---|---|---|
| None | 8 | 27,095 |
| The split | 5 | 17,888 |
| No copies | 3 | 6,831 |
| No hedge behind a queue | 3 | 872 |

| Fresh seeds | Failed before | After | Missed before | After | Packets |
|---|---|---|---|---|---|
| 60 such cuts | 10 | 1 | 22,657 | 55 | 6,836,892 |
| 50 policers in place of the cut | 3 | 3 | 4,061 | 348 | 6,407,482 |
| 20 of `processes-catch-up-on-narrow-link` | 16 | 0 | 96,586 | 0 | 1,103,243 |
| 40 of `brief-backbone-cut` with paths of 5 Mbit/s; only the third change | 7 | 2 | 129 | 3 | 122,763 |

**Tests.** `OutageTest.*`, `QueuedLinkTest.*` and the regression `processes-catch-up-on-narrow-link`.

**Cost.** A line whose jitter exceeds a fortieth of the delay looks like a queue, and has no hedges. Moves remain.

**What gained nothing,** in 40 to 60 seeds each:

- Adding the queue's delay to the silence timeout during a catch-up, and smaller batches for packets that are nearly due.
- Remembering the queue for a whole delay, or giving up all hedges once two links show one.
- No new probe of the credit below five targets while it is limited. The allowance of a lagging link is 2.5 targets, and its probe starts at two, so it probes again and again.
  Of 90 hard cases, 9 failed in place of 11, and missed more.
- An allowance of at least the feed's rate while the queue is shorter than other links tolerate: 7 of the same 90. That is within the noise, and lengthens the queue in a real shortage.

**Still open.** Of those 90 cases (1.27 to 1.41 times the rate, long queues, mostly a delay of 1.5 s), 11 miss packets. Separate processes share the link by their allowances and not by
their deadlines: one whose credit is unlimited keeps a queue of 140 ms, behind which the one that lags most gets 70% of its feed's rate.
The test is `scenarios.expected_failures/processes-share-narrow-link`.

Its trace shows another cause, which was not attempted. The cut ends with 100 ms of margin, so nothing is skipped, and the first batches hold 0.3 s of each feed.
Behind them the edge is silent for longer than the failure timeout. The subscriber moves three times, and each move requests again what is still in the queue.
A silence that the subscriber's own backlog explains should start no move.
