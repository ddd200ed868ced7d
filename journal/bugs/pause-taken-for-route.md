# Releases were off their slots for good after a pause of an ingest

**Found by** the independent core test (model-run), as late releases after SIGSTOP and SIGCONT of an ingest. Its script was lost. 14 random runs
on real processes with equal wall clocks showed nothing. One of 400 simulated schedules with wrong wall clocks released every packet of an epoch
596 ms early.

**Cause.** Not `SourceClock::bias_`, which the test's report suspected. The first messages of a new link had waited in a socket, and were read together.
Each was the shortest round trip so far, so all counted as steady. The next window's true samples then looked like a shorter route, which must not
move the offset. Two paths confirmed each other in the same way. Only correct wall clocks overrode that.

**Fix.** Samples that are read together count once, the count of steady ones restarts when the best round trip falls, and a window proves nothing
unless its samples span a second.

**Test.** `ClockEstimatorPauseTest`, `ClockEstimatorQueueTest.DoesNotTakeADrainingQueueForASteadyRoundTrip`, and the regression
`ingest-paused-on-a-new-link`.

**Cost.** None.

**Still open.** In 2 of 1,200 schedules, an ingest was paused again within 60 ms, on a new link and in a new epoch. Its only samples had then
waited, and the releases were early until it ran again. That is the known limit of a queue that is present from the start.
