# A successor repeated its overlap if an ingest replied late

**Found by** the independent check of the fixes (model-run): in 2 of about 50 handovers on a loaded host, and in each one whose ingests were stopped for 1.2 s.

**Symptom.** Without a standby, and with a copy that was 0.6 s later, all payloads that both publishers had received aired twice.

**Cause.** A successor must not air before the ingest that holds its predecessor's packets has looked for its first probe. It did in three ways:

- The idle ingest connected first, and its "not found" counted as the answer. The other one then got no first probe.
- The wait for the result ended after a tenth of the delay.
- A successor that had been queued did not wait at all, unless a probe had matched by its acceptance.

**Fix.** An ingest says whether it had all packets to search. Each ingest gets the first probe until it has answered it. While an ingest
may hold the predecessor's packets, every successor waits for such a result or for all ingests, up to a third of the delay and 1 s.

After their stop, the ingests also answered with a busy cookie, and the successor then waited 1 s, in which the overlap expired. Publishers now
retransmit after 100 ms.

**Tests.** `RepeatedOverlapTest.AnOverlapAirsOnceAfterAStallOfTheIngests`,
`SlowIngestOverlapTest`, `LateIngestsOverlapTest`, `RepeatedOverlapTest.AnOverlapAirsOnceAfterALateProbeResult`,
`HandoverTest.ALaterCopyThatBeginsAfterAQueuedSuccessorsAcceptanceRepeatsNoPayload`, and `UnansweredProbeTest` for the cost.

**Cost.** If the ingest with the packets has failed, the successor's first packets spend that timeout out of their delay.

**Still open.** The other tests of `RepeatedOverlapTest` are expected to fail.

- The overlap has expired at the ingest when the probe arrives. That is the limit of [a copy that is later than the delay](successor-repeats-later-copy.md).
- The overlap is mostly padding. A match of padding or of a single table would also discard the start of another stream, so it does not count.
- The ingest that has the overlap dies with the predecessor. That repeated it in 4 of 28 runs, and in 8 before the fix. No other ingest can answer the probe.
  No fix was attempted. Its test is `AnOverlapAirsOnceIfThePredecessorsIngestFails`.

**Fixed since** by [anchor lists](../anchor-lists.md), which every ingest keeps, whether or not it is pulled. All tests of `RepeatedOverlapTest` pass.
