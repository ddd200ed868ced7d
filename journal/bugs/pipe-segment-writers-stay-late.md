# A named pipe with one writer per segment never caught up

**Found by** the independent connector test (model-run).

**Symptom.** After one segment was 1.5 s late, the delay stayed 1.5 s longer. Segments with one PCR each aired at the declared bitrate.

**Cause.** The fix in `bug-next-pipe-writer-runs-fast.md` discarded the PCR, the measured rate and the lateness at each writer's end.

**Fix.** The pacer keeps the PCR and the rate, and restores the lateness if the next writer continues the PCR.

**Test.** `StreamPacerTest.CatchesUpAcrossRestartsThatContinueThePcr`.

That fix caused `bug-pipe-writer-inherits-pacing.md`.
