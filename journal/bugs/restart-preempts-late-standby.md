# A restarted publisher preempted a standby that waited for its later copy

**Found by** the independent test of the publisher fixes (model-run). With the standby's input 4.5 s later, 2 s were lost without a gap, live and in replay.

**Cause.** Nothing told the restarted publisher that another one could continue without a loss, so it took over at a keyframe.

**Fix.** A standby that waits for its copy reserves the feed in its requests, for as long as its input runs. No other one starts at a
keyframe meanwhile.

A related loss: ingests counted a standby for 5 s after its exit, so a publisher that restarted then waited for a keyframe. They now drop a
standby that closes its connection.

**Test.** `StandbyTest.ARestartedPublisherWaitsForAStandbyWithLaterInput`, `ARestartedPublisherTakesOverIfTheLaterInputOfTheStandbyFails`,
`ARestartAfterTheExitOfTheStandbyWaitsForNoKeyframe`.

**Cost.** None.
