# An overlapping handover gave a false gap, an RTP jump and a repeated payload

**Found by** the independent test of the publisher fixes (model-run). The successor started 0.1 s before its predecessor's SIGTERM, with the same
input. The jump and the repeat were regressions of the previous handover fix.

**Cause.** The boundary was an estimated time, which is wrong by the transit. Input from before it that was still held behind a PAT got
sequence numbers of the epoch on the air, and was then kept off the air.

**Fix.** The ingest names the hash of the predecessor's last payload. A successor that ran at that time starts an empty epoch, waits until
its input has passed the boundary, and numbers from the payload after that one. With another stream it still goes by the time.

**Test.** `OverlapTest`.

**Cost.** After an overlap, the first packets wait for a tenth of the delay, or up to a third if the input is held. They are not spooled meanwhile.

**A successor that starts after the end.** With a later copy it begins before that end, and repeated up to 58 payloads on real processes. So did one that
overlapped a killed publisher only by the input that the latter still held. A successor that starts within a tenth of the delay now waits in the same way.
It drops its start only if the predecessor's last payload occurs once there and is not its last one: equal stuffing, or a short file that is
published twice, is no overlap. Tests: `HandoverTest.ASuccessorThatStartsAfterTheEnd*`.

Such a successor is accepted at once, and replaces its epoch twice. Ingests allowed one change a second, so its packets waited that long, which the
core test's random faults showed. They now allow two at once. Test: `ShortDelayHandoverTest`.

A copy that is later by more than a tenth of the delay: [bug-successor-repeats-later-copy.md](successor-repeats-later-copy.md).

**Still open.** A successor whose input ends before it is accepted keeps the time estimate, and can repeat a payload.
