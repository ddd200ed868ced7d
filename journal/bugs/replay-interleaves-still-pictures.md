# Replay interleaves two encoders with the same still picture

**Found by** the independent check of the fixes (model-run).

**Symptom.** Two encoders encoded one still picture at a constant quantizer, with different timestamps. After a takeover, replay alternated between them 85 to 155 times,
from up to 3.3 s before the fault, and exited with 0. The live output changed encoders once, as does the replay of 0.2.0: this is a regression.

**Cause.** By reading: keyframe datagrams are equal whenever the continuity counters coincide. `search_offset` accepts such a match, seconds away, as the offset.
In `compare_payloads`, they outweigh [the conflicts](replay-interleaves-two-encoders.md) of each picture's first datagram.

**Open.** No fix was attempted.

**Test.** `StreamMerger.AnEqualStillPictureDoesNotInterleaveTwoEncoders` (expected failure).

**Since [the chain](../replay-chain.md) replaced the merger.** In MPEG-TS only a datagram with a PCR and content is an anchor. `ReplayAssembler.AnEqualStillPictureDoesNotInterleaveTwoEncoders`.
