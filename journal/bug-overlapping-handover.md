# An overlapping handover gave a false gap, an RTP jump and a repeated payload

**Found by** the independent test of the publisher fixes (model-run). The successor started 0.1 s before its predecessor's SIGTERM, with the same
input. The jump and the repeat were regressions of the previous handover fix.

**Cause.** The boundary was an estimated time, which is wrong by the transit. Input from before it that was still held behind a PAT got
sequence numbers of the epoch on the air, and was then kept off the air.

**Fix.** The ingest names the hash of the predecessor's last payload. A successor that ran at that time starts an empty epoch, waits until
its input has passed the boundary, and numbers from the payload after that one. With another stream it still goes by the time.

**Test.** `OverlapTest`.

**Cost.** After an overlap, the first packets wait for a tenth of the delay, or up to a third if the input is held. They are not spooled meanwhile.

**Still open.** A successor that starts after its predecessor's end, with a copy so late that it begins before that end, repeats the overlap.
Dropping it would also drop the start of a second publication of the same content. A successor whose input ends before it is accepted keeps the
time estimate, and can repeat a payload. `HandoverTest.ASuccessorThatStartsAfterTheEndWithALaterCopyRepeatsNoPayload` is expected to fail.
