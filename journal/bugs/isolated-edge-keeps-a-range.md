# A subscriber left a range with an edge that had no supply

**Found by** a model-run tester.

**How it showed.** A partition held an edge and one gateway of each region, which still reached each other and the sites. Subscribers moved to a healthy edge with 1.6 s of margin,
and still missed 0.8 s, in 11 of 12 partitions.

**Cause.** After a move, the previous source keeps the slots up to a handover slot, unless it has no supply or costs a failure more than the next one. An edge whose gateway
answers but has no supply reports only a suspicion, so that its subscribers do not all move for a fault that every edge shares. It therefore kept a range that it could not send. No hedge began,
because the current edge had no fault.

**Fix.** Once the feed is late, a previous source that reports a greater fault than the current one keeps its range only while it has a backlog to send.

**Test.** `SourceHandoverTest.AnEdgeThatSuspectsAFaultAndSendsNothingKeepsNoLateRange`. The tester's script missed 32, 39, 21 and 36 packets in its four partitions before, and none after.

**Cost.** If the previous source recovers just then, that range can arrive twice.
