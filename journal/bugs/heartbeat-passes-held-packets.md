# Packets that the input held back were lost at a takeover or a clock step

**Found by** the independent venue test (model-run). With PATs that are not aligned with keyframes, a takeover or a clock step cost up to 75
packets, and the failure of one ST 2022-7 leg caused a takeover.

**Cause.** The input holds packets for up to a second, and they keep their arrival times. The heartbeat passes them meanwhile, and three
decisions took it, or the last checkpoint, for proof that nothing earlier would follow.

**Fix.** Coverage names the last sequence number that the gateway knows of. A clock step ends its epoch with a cut, which retracts the
heartbeat. The active publisher reports when content last arrived.

Stopping the heartbeat at the first held packet was rejected: relays measure their margin by it, and search for another source once a
quarter of the delay is gone, so such a stream would cause searches all the time.

**Test.** `StandbyMonitorTest.CutsBeforeHeldPacketsThatTheHeartbeatHasPassed`, `SuccessionTest.AClockStepLosesNoHeldPacket`,
`BackupEncoderTest.WaitsForContentThatTheActivePublisherHolds`.

**Cost.** None.
