# A pipe input lost its backlog at a signal, and a fast writer's backlog grew without limit

**Found by** the independent connectors test (model-run). Both were found by reading.

**Cause.** After a signal, only SRT and RIST inputs were read on. The schedule followed the stream's clock alone.

**Fix.** A pipe reports the time that its backlog needs. While the reader is ahead and the pipe is less than half full, the
writer is not held back and thus live, and the schedule gains 0.1%.

**Test.** `LivePipeTest.*`.

**Cost.** `publish` with a pipe stops 350 ms later, plus its backlog.
