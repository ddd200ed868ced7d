# Replay interleaved two constant-rate encoders

**Found by** the independent test of clients (model-run).

**Symptom.** After a takeover by a standby with another encoder, replay alternated between the two streams up to 998 times, omitted aired packets, and exited with 0.

| Cause | Fix |
|---|---|
| A null datagram of the successor was returned in place of an earlier one of the replaced epoch. The packets between the two timestamps then seemed to precede it, and were returned | It takes the earlier timestamp in that comparison |
| Four equal datagrams of audio or clock references proved the streams the same, although all video differed | The next 2 s must not conflict. Inputs of one stream both have unshared payloads between two common ones only where both have lost datagrams |

**Cost.** Two inputs that each lose about 30% of their datagrams can count as different streams, and then do not fill each other's holes.
A higher threshold would interleave encoders with little video. `StreamMerger.FillsHolesIfBothInputsLoseManyDatagrams` is expected to fail.

**Limit.** An overlap with fewer than three conflicts still counts as one stream.

**Tests.** `StreamMerger.EqualStuffingDoesNotInterleaveTwoEncoders` and `EqualAudioDoesNotInterleaveTwoEncoders`.

## Regression: arrival jitter counted as conflicts

The independent check of the fix (model-run) sent one input in batches of 0.3 to 0.5 s. Replay omitted up to 7 saved packets and repeated up to 108, with status 0.
A payload that both epochs had, but over 250 ms from its expected time, counted as unshared in both. It now counts as common.

**Test.** `StreamMerger.FillsTheHolesOfAnInputThatArrivesInBatches`.

**Limit.** Batches of 0.5 s or more can [repeat packets](replay-repeats-batched-input.md), as they did before the fix.

**Since [the chain](../replay-chain.md) replaced the merger.** Adjacent losses of two inputs are ordered by their RTP numbers, or else named with status 4. `ReplayAssembler.FillsHolesIfBothInputsLoseManyDatagramsOfRtp` and `NamesTheLossesOfTwoInputsThatHaveNoRecordedOrder`.
