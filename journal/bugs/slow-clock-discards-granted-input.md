# A publisher whose clock was behind discarded granted input

**Found by** reading the fix of [bug-input-before-grant.md](input-before-grant.md).

**Symptom.** With its clock an hour behind and no node reachable, a publisher neither spooled nor counted input from after its `--not-before`.

**Cause.** An irreversible decision was taken by a clock that no node had confirmed.

**Fix.** Such input goes into a *tentative epoch* of the spool, which no archive hears of. Once the time is known, to this publisher or the next one,
the epoch starts at its first granted packet, so it leaves neither packets that archives refuse nor a gap. A lone ingest that disagrees with such a
clock no longer makes it final: the publisher reports `grant_not_started` and spools until a second node answers.

| Rejected | Why |
|---|---|
| Holding the input in memory | It is bounded to minutes, and is lost with the process |
| Stamping it in the publisher's epoch | Every early start would leave packets that no archive accepts |

**Tests.** `TentativeEpochsTest`, `PublisherGrant.InputIsKeptUntilANodeHasConfirmedTheHostClock`, `test_a_publisher_whose_clock_is_behind_*`, `test_a_lone_ingest_*`.

**Cost.** A publisher that starts early and reaches no node fills up to half of its spool. Beyond that, or if a write fails, the oldest tentative packets
are dropped, because they may never be needed. The next publisher applies its own grant's start.

**After a restart,** such dropped input was no gap, and the replay's status was 0 (the independent test of the publisher fixes, model-run). The next publisher
could not tell a dropped start from a saved one. But a publisher that never knew the time has saved nothing. The spool now records the lost start in the epoch's
bounds. Test: `TentativeEpochsTest.TheNextPublisherReportsTheInputThatAFullSpoolHasDropped`.

**Still open.** A clock that is behind by under 10 s agrees with the nodes, so it stamps that much granted input before `--not-before`. Nodes refuse such
timestamps, and the publisher discards the input. Two options were considered, and neither was built. A smaller tolerance lets nodes whose clocks are wrong by seconds,
which is a normal fault, misdate a correct host. Stamping the input at the grant's start gives seconds of packets one slot.
`TentativeEpochsTest.InputThatOnlyTheNodesTakeForGrantedIsSaved` is expected to fail.

**The signal.** A host that is behind and nodes that are ahead look the same, and saving the input would break the grant's period in the second case. So the input is counted, and raises
`granted_input_discarded`. Test: `InputThatOnlyTheNodesTakeForGrantedIsCountedWithAnAlarm`.
