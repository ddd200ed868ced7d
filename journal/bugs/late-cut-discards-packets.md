# Subscribers discarded packets when a partition of the standby ended

**Found by** the independent core test (model-run).

**How it showed.** A standby and one ingest were cut off together, and the standby took over there. When the cut ended, all subscribers missed 0.6 s.
If the standby had lost its input too, they then skipped packets for as long as that had lasted, without a gap.

**Cause.** The old cut removed a whole delay of held packets, and the successor could not replace the first ones in time. A subscriber that had passed the cut
then skipped as many of the successor's packets as it had released since, which assumes that both inputs had the same datagrams.

**Fix.** A subscriber keeps its held packets if the takeover is over a third of a delay old (`Epoch::truncate_late`). It continues after the successor's copy of its last payload.
Without such a copy it skips no packet whose slot is over 250 ms later (`takeover_overlap.cpp`).

**Still open.** If the standby's input is earlier, the slots of its next packets have passed by that lead, and they are reported as a gap.

**Tests.** `LateTakeoverTest.*`.

**Since then** a standby with an earlier copy does not take over without a gateway (`EarlierCopyTest`). The gap remains if both sides of a partition have one.
