# A frozen file system under `--events` stopped the live feed

**Found by** the independent client test (model-run).

**Symptom.** During `fsfreeze` for 6 s, a publisher missed 3,900 of 14,000 packets, and a subscriber 6,183.

**Cause.** The event loop tried each event with `pwritev2(RWF_NOWAIT)`. The kernel takes the freeze lock before it reads that flag.

**Fix.** Only the writer's thread writes to a regular file.

**Test.** `BackgroundWriter.TheCallerNeverWritesToARegularFile`.
