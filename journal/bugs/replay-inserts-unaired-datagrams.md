# Replay inserts unaired datagrams if both publishers switch encoders at different times

**Found by** the independent test of clients (model-run).

**Symptom.** Both publishers had two inputs, and switched between them at different times. Replay inserted 2 to 3 datagrams of the encoder that was not on air.

**Cause.** By reading: after a common payload, `is_displaced` takes the unaired epoch's datagrams before the next aired one for losses of the other input.

**Open.** No fix was attempted.

**Test.** `StreamMerger.InsertsNoUnairedDatagramIfThePublishersSwitchEncodersAtDifferentTimes` (expected failure).

**Since [the chain](../replay-chain.md) replaced the merger.** Publishers record their encoder switches, and nothing is inserted across one. `ReplayAssembler.InsertsNoUnairedDatagramIfThePublishersSwitchEncodersAtDifferentTimes`.
