# A start that 0.1.0 had deleted became a gap after the disks were replaced

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** After each disk had been replaced in turn and both archives had restarted, replay exited with 4 for the 10 deleted packets.

**Cause.** A deletion of 0.1.0 has no signature, so a peer only takes it as the explanation of a hole, and kept that in memory.

**Fix.** The manifest stores these claims. They still delete nothing.

**Test.** `Deleting.AVersion1DeletionIsNoGapAfterAllDisksHaveBeenReplaced`.
