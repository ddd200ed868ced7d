# A successor with a later copy repeated its overlap live if the ingests replied late

**Found by** the independent final test (model-run).

**Symptom.** Both ingests were stopped for 1.2 s when a successor started, whose copy was 0.6 s later. All 22 payloads of the overlap aired twice, in 4 of 4 runs. Replay was right.

**Cause,** from a trace of two runs. The first request reached the ingests 2.19 s after the successor's start, and so 2.52 s after the predecessor's last packet. An ingest
builds its `PredecessorIndex` at the first probe, from packets that expire after the delay of 2.5 s. It had one entry, so no probe matched. A stop of 0.9 s repeated nothing.
By reading, the additional second is `kBusyInterval`: an ingest answers a handshake that has waited in its socket with a busy cookie.

**A second cause,** reproduced in a unit test. If the ingests fall silent between the acceptance and the first probe's result, `CopyDetector::is_pending` ends after a tenth of the delay,
and all input airs. It may explain the repeated overlaps in 2 of about 50 handovers on a loaded host, which were not traced.

**Not tried.** Without a probe's result, the successor has only the predecessor's last payload. A cut there can discard a pass of a loop, or a file that is published again.
A longer wait for the result costs the slots of an input that is no copy. An index that is built when a publisher ends would remove the first cause, at the cost of a decryption at every end.

**Tests.** `RepeatedOverlapTest.AnOverlapAirsOnceAfterALateAcceptance` and `RepeatedOverlapTest.AnOverlapAirsOnceAfterALateProbeResult` are expected to fail.

**Fixed since** by [anchor lists](../anchor-lists.md), which outlast the packets, so a late acceptance finds the overlap. What remains is an input that starts after the acceptance while no
ingest answers: it has to air unchecked or miss its slots. `HandoverTest.ASuccessorWhoseProbesGetNoAnswerReportsAnEstimatedJoin` shows the signal.
