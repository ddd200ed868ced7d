# The last reports of crashed edges paused the search

**Found by** [the analysis of a stall](../stall-reaction.md), and again by generated scenarios (model-run).

**How it showed.** All edges paused for 0.47 s, and half of them crashed 40 ms later. A subscriber that had lost both edges connected to two healthy ones with 680 ms left.
60 ms later it closed both connections, moved to its dead standby, and missed packets for seconds.

**Cause.** The invariant: a pause needs the recent word of two edges. An edge that resumes reports an overload, and a link keeps its last condition until it times out,
which takes an idle standby over 2 s. Every review recorded that condition as a new report.

**Fix.** A report counts from the time at which its edge was last heard.

| Stalls of up to a fifth of the delay, and a crash of half of the edges within 0.6 s | Failed | Missed |
|---|---|---|
| 60 generated scenarios, before | 5 | 3,900 of 846,510 |
| After | 0 | 0 |
| 20 seeds of `edges-crash-after-a-common-stall`, before | 5 | 5,414 of 293,558 |
| After | 0 | 0 |

**Tests.** That regression, and `SearchPauseTest.AnOldReportStartsNoPauseInAnyOrder`.

**Cost.** In a real shortage an idle standby reports every 1 to 2 s, so a pause can begin that much later.

**Still open.** The crash itself is noticed after about 1 s, because an edge that has just stalled announces a long interval.
