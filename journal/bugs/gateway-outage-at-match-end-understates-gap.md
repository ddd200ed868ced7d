# A match that ended during an outage of its gateways had too short a gap

**Found by** a model-run tester.

**Symptom.** A subscriber missed 620 saved packets, and `gap` events and `report` had about 220. After a restart of the publisher, `tail_unknown` was false.

**Cause.** An ingest stops pulling 3 s after its last gateway, and its epoch ended there. The publisher's final packet was kept only for a successor.

**Fix.** The ingest extends the epoch, or its entry in the history, to the final packet once it can no longer pull that packet. The existing messages carry that end, also through nodes of 0.3.0.

**Test.** `PublisherGateTest.AnEpochThatEndsWhileNoGatewayPullsIncludesItsFinalPacket`. The tester's script reports every missed packet in four of four runs, two of them with a restart.

**Cost.** None.

**An ingest that has never pulled the epoch** did not know its first sequence number, and announced nothing. It now takes that from the publisher's air segments, and adds the epoch to the history. A subscriber read the history only
when a successor began. It now reports the rest of its current epoch at once, and wholly missed epochs at the latest when it ends.
Tests: `AnEpochThatNoGatewayHasPulledIsInTheHistory`, `ReportsTheEndOfAnEpochThatOnlyTheHistoryHas` and `FinishReportsAMissedEpochThatNoOtherFollows`. On real processes, `match_ends_while_gateways_are_down.py` had no gap before, and now has one up to packet 455 of 455.

**Left.** A request has the newest three segments, so a wholly missed match with more pauses, or of over 45 minutes, has too short a range.
