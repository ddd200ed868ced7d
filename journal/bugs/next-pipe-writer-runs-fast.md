# A named pipe's next writer was paced 10% too fast

**Found by** the independent client test (model-run).

**Symptom.** After 10 s without a writer, 20 s of a file aired in 18.2 s.

**Cause.** The pacer took the time without a writer for lateness.

**Fix.** Each writer starts a new schedule, behind the last one's packets.

**Test.** `PipeInput.TheNextWriterDoesNotCatchUpWithTheTimeWithoutOne`.
