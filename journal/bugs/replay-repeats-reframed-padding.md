# Replay repeats bytes if other framing begins in a null datagram

**Found by** the independent check of the fixes (model-run).

**Symptom.** One input of a padded stream had other datagram boundaries for 2 s of every 5 s, and the active publisher was cut off for 17 s. Replay repeated 199 to 350 MPEG-TS packets, and exited with 0.
This is a regression: 0.2.0 was exact in 2 of 2 runs, and the same recordings gave 0 to 140 repeats before [other framing could end](replay-repeats-other-datagrams.md).

**Cause.** By reading: `compare_framing` clears `has_other_framing`. `is_split_copy` requires unique payloads, so it misses the next start of other framing in a null datagram.

**Open.** No fix was attempted.

**Test.** `StreamMerger.RepeatsNoBytesIfOtherFramingResumesInStuffing` (expected failure).

**Since [the chain](../replay-chain.md) replaced the merger.** Between aligned packets the bytes are compared, not the datagrams. `ReplayAssembler.RepeatsNoBytesIfOtherFramingResumesInStuffing`.
