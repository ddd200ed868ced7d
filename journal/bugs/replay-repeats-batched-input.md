# Replay repeats packets if one input arrives in batches

**Found by** the independent check of the fixes (model-run).

**Symptom.** Replay repeats packets if a paired publisher's input arrives in batches of 0.5 s. With 2% loss at both inputs, batches of 0.4 s repeated 13 and 53 payloads.

**Cause.** By reading: after a loss, `find_copy` searches within 250 ms of the expected time. Batching moves a copy further than that, so both copies are returned.

**Open.** No fix was attempted.

**Test.** `StreamMerger.RepeatsNoDatagramOfAnInputThatArrivesInLongBatches` (expected failure).

**Since [the chain](../replay-chain.md) replaced the merger.** Anchors do not depend on arrival times. `ReplayAssembler.RepeatsNoDatagramOfAnInputThatArrivesInLongBatches` and `test_replay_overlaps.py`.
