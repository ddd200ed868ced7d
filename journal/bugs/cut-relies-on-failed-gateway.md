# A takeover relied on a gateway that had failed with the publisher

**Found by** the independent core test (model-run). With the active publisher, an ingest and a gateway killed together, 2 of 12 takeovers left a gap of 2 to 12 packets.

**Cause,** by reading. A gateway's coverage counted for one standby timeout after its last report, and the takeover comes at that time. So the cut could follow packets that only the failed gateway held.

**Fix.** After half a timeout, a report can still move the cut back, but fills no hole of a sibling. That alone left 1 of 6 takeovers with a gap: often only one
gateway reports. If all reports have just stopped, the standby now cuts an eighth of the delay earlier.

**Cost.** Such a takeover sends that much more backlog.

**Tests.** `StandbyTest.CutsEarlierIfTheGatewayFailsWithThePublisher`, `GatewayCoverage.DoesNotRelyOnASiblingThatMayHaveFailedWithThePublisher`.
