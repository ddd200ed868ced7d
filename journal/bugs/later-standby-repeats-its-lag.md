# A standby with a later copy repeated its lag

**Found by** a model-run tester, twice.

**Symptom.** A standby that had started less than its lag ago repeated 2,700 payloads as `new_stream`. After a cut of the active publisher for 4 s, another one repeated the last 4,230 of a match.

**Cause.** Both had no checkpoint for the part of the stream that their input was at, and took that for a lag of zero.

**Fix.** The standby asks the ingests' anchors, and keeps a measured lag until checkpoints refute it. See [input alignment](../input-alignment.md), which has the cost too.

**Tests.** `StandbyOffsetTest.ARestartedStandbyLearnsItsLagFromTheIngests`, `AStandbyThatStartsAfterTheViewHasExpiredRepeatsNothing`, `TheLagOutlastsAnOutageOfTheActivePublisher`,
`StandbyTest.AJoinIsEstimatedIfNoIngestHasAnchors`.
