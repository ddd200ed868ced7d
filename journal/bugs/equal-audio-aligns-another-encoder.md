# A standby took a backup encoder with equal audio for a copy of the feed

**Found by** CI: `test_a_standby_with_another_encoder_takes_over_at_a_keyframe` failed in 4 of 12 runs on a busy host. It was a regression of
[the standby's probes](../input-alignment.md).

**How it showed.** The standby logged that it had the feed's stream. It then took the video, which matched nothing, for a dropout of the active input, and saved
its whole input. The replay began with 2 s of the backup encoder that never aired, and exited with 0 or 4.

**Cause.** Two probe matches with one lag counted as an alignment. The test's encoders have the same audio, and ffmpeg sends that in datagrams of its own, so they
share single datagrams, all with one lag. Each match also renewed the alignment, so the checkpoints never refuted it.

**Fix.** Probes exist for the part of the stream for which the standby has no checkpoints. A match now counts only there. Elsewhere a copy matches the checkpoints'
fingerprints, which cover four datagrams.

**What failed.** Letting the ingest demand two adjacent anchors among the probes: 3 of 7 runs still aligned, probably because an anchor is the first datagram after 40 ms, and audio comes every 52.

**Test.** `InputAligner.AnotherEncoderWithEqualAudioIsNoCopy`, and the end-to-end test, unchanged, which passed 14 of 14 runs.

**Cost.** None measured. A backup encoder with equal audio that is seconds later can still be aligned until it has reached the standby's first checkpoints.
In 11 of those 14 runs the standby still logged an alignment 0.3 s after the start, probably because the encoders' first datagram is equal. No further match follows, so it finds no dropout.
