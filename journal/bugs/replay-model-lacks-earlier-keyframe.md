# The fault test's model did not expect a keyframe in the previous epoch

**Found by** CI, with seed 7 of `RandomFaults.DeletionsAndReplaysByTimeMatchTheModel` under clang.

**How it showed.** A replay with `--keyframe` from packet 6,498 began at keyframe 6,400, in the epoch before a restart at packet 6,447. The model expected 6,498.

**Cause.** The test was wrong. Replay [follows a continued stream into the previous epoch](../../docs/replay.md), and the model searched each epoch alone. No seed had selected such a time before.

**Fix.** The model also expects the packets from the stream's last keyframe on, if all of them are recorded. It still demands exactly its packets.
