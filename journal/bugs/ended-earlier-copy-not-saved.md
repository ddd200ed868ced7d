# An earlier copy whose input had ended was not saved

**Found by** a model-run tester, on real processes.

**Symptom.** A restarted publisher became a standby whose copy was 6 s earlier. Its input ended, and the active publisher got SIGTERM before it had reached that copy.
The last 5 s of the stream were in no recording.

**Cause.** Only a takeover recorded input that matched nothing, and a standby without further input never takes over. At its exit it took unmatched probes for another stream, although probes find only later copies.

**Fix.** Once the active publisher has finished and its own input has ended, the standby records what a takeover would have recorded.

**Test.** `StandbyOffsetTest.AnEarlierCopyThatHasEndedIsSavedIfTheActivePublisherFinishesBeforeIt`.

**Cost.** A backup encoder that began separately and has run for under 30 s uploads that input at the end of the feed.

**Still open.** The lead does not air, and a replay names it only as an `alternate`. It is not saved if the active publisher keeps running without input, or if both inputs began together.
