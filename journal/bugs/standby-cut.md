# A standby cut the stream at the wrong packet

**Found by** the independent venue and core tests (model-run). A standby whose copy was 1.2 s later repeated payloads. One whose input had
been interrupted cut a whole delay back while no gateway answered. A restarted publisher stamped a history with a hole as consecutive
packets. A standby that was nearer to the ingests than the active publisher delayed its first packets.

**Cause.** The search for a checkpoint looked one timeout back and never ahead, and took a miss for another stream. The history was filled
in two separate periods. The transit of a checkpoint was taken to be the standby's round trip.

**Fix.** The standby measures its lag from older checkpoints, waits for its copy of the newest one, and searches later checkpoints too. The
history is cleared whenever a packet is not added. The active publisher reports its round trip.

**Test.** `LateInputTest`, `StandbyMonitorTest.WithoutCoverageCutsWhereItsOwnInputResumed`,
`StandbyTest.APublisherThatRestartsWithoutAnUplinkTakesOverWithoutAHole`, `DistantMainTest`.

**Cost.** None.
