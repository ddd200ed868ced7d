# A pipe's next writer was paced by the previous one's rate or PCR

**Found by** the independent check of `bug-pipe-segment-writers-stay-late.md` (model-run).

**Symptom.** 12 s of media took 16 s without PCRs after a slower stream, and 11 s if its PCR was 1 s ahead of the previous writer's.
A stream without PCRs did not catch up across writers.

**Cause.** The rate, the PCR and the lateness belong to a stream. The pacer kept the first two for every writer, and the third for any step of the PCR up to 2 s.

**Fix.** The pacer decides once, before it schedules a writer's first chunks, whether the stream continues, and keeps or resets all three together.
It continues if each PID continues its continuity counter, or if the PCR has its usual step, as from a segmenter that resets the counters. A PCR that is discontinuous ends it.

**Test.** `SegmentPacerTest.*`.

**No fix is possible** for data that is not MPEG-TS. A late segment and an unrelated file after a pause give the same bytes at the same times, so each writer starts a new schedule.
