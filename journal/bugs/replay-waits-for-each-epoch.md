# A replay waited `--timeout` for each epoch

**Found by** a model-run tester.

**Symptom.** With six epochs and `--timeout 8`, it ended 42 s after both archives had failed.

**Cause.** Each epoch's reader started its own timer.

**Fix.** All readers wait for an unreachable archive from the same instant, and no hole is waited for twice.

**Test.** `SelectionEnds.LostArchivesAreWaitedForOnceForAllEpochs`.

**Cost.** None.
