# Saving a backlog starved the live feed

**Found by** the independent test of live delivery (model-run).

**How it showed.** On a venue uplink of 1.4 times the feed, subscribers missed up to a third of the 30 s after a cut of 10 s, and hundreds of packets after an outage of
the archives alone.

**Cause.** A bulk channel judged congestion only by its own delay and loss. Live bursts raised its allowance for jitter up to 60 ms, and a live catch-up passed for
a longer route, while the live link yields at 25 ms. Once live packets were 1.5 s late, two archives also fetched them, which tripled the load and kept them late.

**Fix.** `BacklogScheduler` measures the live path's lag from the archives' reports, so it also sees a bottleneck behind the ingest. `BacklogLimiter` pauses the backlog while that lag is
high, and otherwise keeps it below the rate of the last congestion. Recent packets keep their priority, so saving without a live path is unchanged.

Missed packets in the simulator, with a 2 Mbit/s feed, three subscribers per feed and a link of 1.4 times the feed:

| Narrow link and its queue | Fault | Before, two seeds | After, six seeds |
|---|---|---|---|
| Uplink, 20 ms | Archives down for 15 s | 5,590 and 6,412 | 0 |
| Uplink, 100 ms | The same | 3,853 and 4,682 | 0 |
| Uplink, 20 ms | Cut for 10 s | 8,606 and 7,999 | 0 to 205; five seeds miss some |
| Uplink, 100 ms | The same | 7,358 and 7,420 | 0 to 172; three seeds miss some |
| Behind the ingest, four feeds, 20 ms | The same | 10,118 and 9,857 | 0 |

On real processes, the outage of the archives missed nothing in one run, and the cut missed 159 and 274 packets in two of seven runs, against 1,292 to 1,628 in every run before.

**What failed.** Smaller batches made it worse. A stricter loss test did not help on an uplink. Without the allowance for jitter most cases passed, but an earlier measurement
shows that a path with 30 ms of jitter is then left unused. Pausing only on lag, without the limit after congestion, still missed packets in half of the runs with a 100 ms queue. Waiting 1.5 s for a live path that does not return saved packets late in 7 of 300 seeds of
`saving-beside-replay-and-rebuild`; 0.6 s does in none.

**Tests.** The scenarios `backlog-on-narrow-uplink` and `backlog-after-cut-of-narrow-venue-link`.

**Cost.** A backlog starts about 1 s later. On a link of 2.5 times the feed, a 15 s backlog took about 34 s to save instead of 25 s.

**Not fixed.** The catch-up after a cut of so narrow an uplink still misses packets in some runs: offers take about 0.2 Mbit/s. The lag shows after about a second, which is too
late for delays below that. Abandoned spools, rebuilds and replays have only their channels' own rate control.
