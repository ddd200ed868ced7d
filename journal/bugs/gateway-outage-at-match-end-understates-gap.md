# A match that ended during an outage of its gateways had too short a gap

**Found by** a model-run tester.

**Symptom.** A subscriber missed 620 saved packets, and `gap` events and `report` had about 220. After a restart of the publisher, `tail_unknown` was false.

**Cause.** An ingest stops pulling 3 s after its last gateway, and its epoch ended there. The publisher's final packet was kept only for a successor.

**Fix.** The ingest extends the epoch, or its entry in the history, to the final packet once it can no longer pull that packet. The existing messages carry that end, also through nodes of 0.3.0.

**Test.** `PublisherGateTest.AnEpochThatEndsWhileNoGatewayPullsIncludesItsFinalPacket`. The tester's script reports every missed packet in four of four runs, two of them with a restart.

**Cost.** None.

**Left.** An ingest that has never pulled the epoch does not know its first sequence number, and announces nothing. That affects a match that lies wholly within the outage, and gateways that return only to such an ingest (from reading).
