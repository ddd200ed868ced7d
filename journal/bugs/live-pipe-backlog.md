# A pipe input lost its backlog at a signal, and a fast writer's backlog grew without limit

**Found by** the independent connectors test (model-run). Both were found by reading.

**Cause.** After a signal, only SRT and RIST inputs were read on. The schedule followed the stream's clock alone.

**Fix.** A pipe reports the time that its backlog needs. While the reader is ahead and the pipe is less than half full, the
writer is not held back and thus live, and the schedule gains 0.1%.

The independent check of this fix (model-run) still lost 0.3 to 1.2 s with a pipe that was over half full, a writer that had left, or
PCRs 1 s apart. The time now covers every backlog, and the chunks that wait for a PCR.

**Test.** `LivePipeTest.*`, `StreamPacerTest.ReportsHowLongItHoldsTheChunksThatWaitForAPcr`.

**Cost.** `publish` with a pipe stops 350 ms later, plus up to 2 s of its backlog.
