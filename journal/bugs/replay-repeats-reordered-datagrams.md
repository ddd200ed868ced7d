# Replay repeats reordered datagrams

**Symptom.** The inputs of a publisher and its successor swap different datagrams. Replay can repeat one datagram for each swap in their overlap, with status 0.
If both epochs have aired there, a swap in one input suffices.

**Cause.** At a swap, each lane's head is later in the other lane. `StreamMerger::find_copy` takes one of these matches for a recurring table, and accepts neither.

**Not attempted.** Accepting them would omit a table that really recurs.

**Since [the chain](../replay-chain.md) replaced the merger.** An anchor outside the longest increasing subsequence is a duplicate. `ReplayAssembler.RepeatsNoDatagramIfBothInputsReorder` and `test_replay_overlaps.py`.
