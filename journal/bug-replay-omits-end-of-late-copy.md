# Replay omitted the end of a standby's recording of a downtime

**Found by** the independent network test (model-run).

**Symptom.** The active publisher restarted with the ingests. Its standby, whose input was 400 ms later, recorded the downtime. Replay left out the last 24 to 26 of those packets, and exited with 0.

**Cause.** The recording ended before the new epoch's first payload, but after its first timestamp. Without a common payload, the merger took the new epoch for another stream that had aired in its place.

**Fix.** An epoch that never aired precedes the next one entirely if it ends at most 5 s into it and has no payload in common with it. It must have shared another epoch's stream, or span a downtime.

**Test.** `LateCopyCompleteness.AStandbysRecordingOfADowntimeIsReplayedToItsEnd`.

**Cost.** If it really is another stream, replay returns up to 5 s more of it.

**Open.** If the input is a loop of a few seconds and the two recordings do not overlap, the merger matches them at another pass and omits one pass.
The fix does not apply, because the same payloads and timestamps would result from a standby with another latency. `LateCopyCompleteness.DisjointRecordingsOfALoopAreReplayedWhole` is expected to fail.
Not tried: taking the latency from the standby's overlap with the previous epoch.
