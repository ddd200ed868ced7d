# After an outage of two archives, a backlog was throttled on an idle link

**Found by** a model-run tester.

**Symptom.** With 3% loss on the backbone, a backlog of 8 s took 12 to 18 s to save.

**Cause.** `BacklogLimiter` drew conclusions about the link from times at which the backlog was not being sent. Logs of its samples in failing runs showed three cases. Earlier attempts are in
[lossy-venue-slows-down.md](lossy-venue-slows-down.md).

| Sample | Effect | Fix |
|---|---|---|
| One repair makes the live path late during the outage | The backlog later starts at 15% of the input rate | The limit is lifted once that lag has ended, while nothing is sent |
| The live path is 0.62 s late, 0.25 s after the backlog started | Growth of 5% a second | The late packet must be younger than the start of sending |
| A new channel reduces its rate within its first 0.25 s | The same, from the rate of that partial interval | That reduction sets the rate, but only a later one ends the fast growth |

With the first two fixes, three of three runs of the tester's script still failed, at 7.6 to 9.4 s.

**Tests.** `Saving.ALagThatEndsDuringAnOutageDoesNotLimitTheBacklog`, `ALagThatStartedBeforeTheBacklogWasSentDoesNotSlowIt` and `OnlyCongestionAfterTheFirstIntervalSlowsTheBacklog`.

**Cost.** On a narrow link, the limit can overshoot once more before it grows slowly.

**Left.** A lag or a rate reduction with another cause still ends the fast growth if it comes while the backlog is being sent.
