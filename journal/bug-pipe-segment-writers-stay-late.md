# A named pipe with one writer per segment never caught up

**Found by** the independent connector test (model-run).

**Symptom.** After one segment was 1.5 s late, the delay stayed 1.5 s longer. Segments with one PCR each aired at the declared bitrate.

**Cause.** The fix in `bug-next-pipe-writer-runs-fast.md` discarded the PCR, the measured rate and the lateness at each writer's end.

**Fix.** The pacer keeps the PCR and the rate, and restores the lateness if the next writer continues the PCR. A stream without PCRs does not catch up across writers, because nothing shows that it continues.

**Test.** `StreamPacerTest.CatchesUpAcrossRestartsThatContinueThePcr`.

**Still open.** The independent check of this fix (model-run) found that an unrelated next writer inherits the rate if it has no PCR, and the schedule if its PCR is about 1 s ahead. 12 s of media then took 16 s and 11 s.
