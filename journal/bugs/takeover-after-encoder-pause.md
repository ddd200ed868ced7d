# A takeover just after a pause of the encoder lost packets

**Found by** sweep seed 7001302 (K-79, model-run).

**Cause.** A standby discarded the checkpoints that were older than one delay. After a pause of that length, the oldest remaining one was
after packets that the gateways lacked. The cut was there, and nobody sent those packets.

**Invariant.** A standby holds a checkpoint before the first packet that the gateways lack and whose slot is still to come.

**Fix.** An expired checkpoint stays until the next one has expired too, or the gateways cover it.

**Test.** `regressions/takeover-just-after-encoder-pause.toml`: 4 of 7 seeds failed before, and none of 21 fails now. The fix costs nothing.
