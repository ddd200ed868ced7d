# Subscribers report a false gap after a second takeover on a very slow feed

**Found by** `feedrelay-lab sweep`, seed 8001380 (model-run). Release 0.2.0 fails that seed too.

**How it shows.** A paused publisher is replaced, the feed slows to 1% of its rate, and the successor is killed. Subscribers release every payload, but report a gap of one packet of the first epoch.

**Cause.** The release buffer was suspected, wrongly. The resumed publisher had lost input in its pause, and on so slow a feed that loss still spoiled its
fingerprint seconds later. So it took over at a keyframe: the first one after the checkpoint's estimated time. That was its own copy of the checkpoint's packet,
which had aired, and whose slot had passed.

**Fix.** A checkpoint has its payload's hash. If that payload is at or after the chosen keyframe, the takeover continues after it.

**Test.** `tests/lab_simulate/regressions/false-gap-after-second-takeover.toml`.

**Later.** That rule depended on the sign of the jitter, and 28 of 150 other seeds failed. A standby that [knows its stream to be the same](../input-alignment.md) now always continues after that payload, and none fails.
