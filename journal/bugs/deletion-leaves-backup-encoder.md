# A backup encoder's recording replaced a deleted time

**Found by** a model-run check with random faults on real processes.

**Symptom.** The standby had another encoder, and a clock that was 3 s ahead. After `delete` of 2 s exited with 0, a replay filled those 2 s with the standby's pictures.

**Cause.** Another stream has no common payloads, so the deletion selected it by its own timestamps. A replay places it on the common axis, which corrects the clocks.

**Fix.** The search for copies also erases the alternates whose time on that axis lies in the break that the deletion makes. Packets that have aired keep their own time.

**Test.** `DeletionOfAnotherStream.ErasesTheSameTimeOfAStandbyWhoseClockDiffers`.

**Limit.** A recording that arrives after the command is still selected by its own timestamps. `ErasesTheSameTimeOfALateSpoolWhoseClockDiffers` is expected to fail.
