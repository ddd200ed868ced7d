# A returning publisher hid its successor's epoch

**Found by** the independent test of the publisher fixes (model-run). A was cut off or frozen, B aired and stopped, and A returned before B's first
slot. None of B's packets was released or reported: over 5 s at a delay of 8 s. If B still ran, A's packets from before B's start vanished instead.

**Cause.** Nothing ended a replaced epoch unless its successor was a standby. An ingest accepted and pulled it again, and one new heartbeat
made it outlast B's epoch, so subscribers stayed in it.

**Fix.** Each ingest keeps a `SuccessionLog` of the epochs that have aired, with their first packets. It does not accept a publisher that
another one has followed until that publisher has truncated its epoch before the successor's first payload. Then it pulls only that remainder.

Packets that the publisher offers after the successor's first slot cannot be reported in order: the subscriber has released later ones, and
no message about them could reach it before. It has reported `signal_lost` for that time.

**Test.** `OutageTest`.

**Cost.** The refusal of such a publisher, or its new epoch, comes up to a quarter of the delay later.

**Held packets.** Random handovers on real processes lost 21 packets without a gap although the publisher returned in time. It had held them behind a PAT
at its last heartbeat, so the truncated epoch's heartbeat was older than that one, and nodes ignored its end. They now take a later end from an older heartbeat too.
Test: `HandoverTest.AReplacedPublisherRepairsThePacketsThatItHeldAtItsOutage`.

**No gap is possible after the successor's first slot.** A gap is an exact range, reported before the next release. Take two runs in which the cut-off
publisher's encoder stops at different times before the successor's start. Until that publisher returns, every node receives the same messages in both, so one
of the two ranges would be wrong. Waiting for it would make the successor's packets late.

**Signal.** `epoch_changed` now has `tail_unknown`. Test: `HandoverTest.ReportsAnUnknownTailIfThePredecessorReturnsAfterTheFirstSlotOfItsSuccessor`.
