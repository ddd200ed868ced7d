# A failed write of a spool's small file counted as stored

**Found by** a model-run tester, by reading.

**Symptom.** After a moment with a full or failing disk, the spool lacked an epoch's link, marks, bounds or clock correction until their next change.

**Cause.** All four writers ignored the result.

**Fix.** `FileWriteState` repeats a failed write every second. Neither saving nor the exit waits for a disk that fails. There is no cost.

**Tests.** `SpoolFilesTest.FailedWritesAreRepeated`, `ADiskThatNeverTakesThemBlocksNeitherSavingNorTheExit`.
