# An edge kept SRT receivers that it had suspended, although the grant's other edge had room

**Found by** a tester of the clients (model-run).

**Symptom.** 30 s after a reload had lowered one edge's `uplink_mbps`, one or two of three listeners had no packets. That edge
showed them as `connected`, and the unlimited one as `standby`.

**Cause.** A session's subscriber is pinned to its edge, so it cannot move as others do. Keepalives held the receiver, and the
edge gave one up only for a lack of gateways.

**Fix.** The replies of `SrtEdgeMonitor` carry the edge's spare declared rate, which is 0 if it is saturated, draining or
isolated. An edge that lacks the feed's bitrate disconnects a receiver that has been suspended for 3 s (`edge_overloaded`) if the
other edge has it. It subtracts each such move from that room for 3 s, so that not all receivers leave for one vacancy. If
neither edge has room, the receiver stays, because it may never call again. A suspension by the gateways moves nobody unless the edge is full too.

**Tests.** `test_a_suspended_listener_moves_only_if_the_other_edge_has_room`,
`SrtEdgeMonitorTest.OnlyAsManyReceiversMoveAsTheOtherEdgeHasRoomFor`. In the tester's case, all three listeners have 807 of 807 packets.

**Cost.** One appended field. A decoder that never reconnects ends in place of waiting. The spare rate does not include the
other edge's measured CPU room short of saturation, so that edge can still refuse the receiver, which then has to call again.
