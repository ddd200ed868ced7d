# The lab's checks excused too much

**Found by** the independent review of the checks (model-run), by reading.

| Check | Before | Now | Test |
|---|---|---|---|
| Saving before a publisher's kill | The last 5 s were exempt, so a broken spool recovery passed | 250 ms, if the publisher restarts with its spool and kept power | `ArchiveCheckerTest.RequiresTheInputBeforeAKill…` |
| Saturated edges | A host that was 85% busy sufficed | The region's edges must also wait for cores | `SaturationMonitorTest.ABusyHost…` |
| A refusal's reason | Any reason passed in a full region | It must name the exhausted resource, or follow a fault | `CheckerTest.AFullRegionDoesNotExcuse…` |
| Gaps in end-to-end tests | Any gap that was reported during a stall of 10 ms | A stall below 100 ms excuses only `host_late` gaps, whose packets had arrived in time | `test_host_stalls.py` |

**Still lenient.** A suspension's reason is checked only for its syntax, and a throttled node counts as having no capacity.
