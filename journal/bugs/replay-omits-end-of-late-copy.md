# Replay omitted the end of a standby's recording of a downtime

**Found by** the independent network test (model-run).

**Symptom.** The active publisher restarted with the ingests. Its standby, whose input was 400 ms later, recorded the downtime. Replay left out the last 24 to 26 of those packets, and exited with 0.

**Cause.** The recording ended before the new epoch's first payload, but after its first timestamp. Without a common payload, the merger took the new epoch for another stream that had aired in its place.

**Fix.** An epoch that never aired precedes the next one entirely if it ends at most 5 s into it and has no payload in common with it. It must have shared another epoch's stream, or span a downtime.

**Test.** `LateCopyCompleteness.AStandbysRecordingOfADowntimeIsReplayedToItsEnd`.

**Cost.** If it really is another stream, replay returns up to 5 s more of it.

## A loop of a few seconds

If the two recordings did not overlap, the merger matched them at another pass, omitted one pass, and exited with 0.
No output is right in every case: a standby whose latency differs by one period records the same payloads at the same times, and returning that pass would then repeat it.

**Fix.** If a match needs an offset of half of the loop's period or more, replay exits with 4 and refers to `--epoch`. Of 216 combinations of lag, period and downtime, 53 omitted packets with status 0, and none does now.

**Limits.** The selection must contain more than one period of either epoch. [Short loops](replay-repeats-short-loop.md) still repeat payloads.

**Cost.** In the independent check of the fix (model-run), both inputs of a loop lost 2%, and some replays with every pass exited with 4.
Not changed: the merger had matched at another pass there too, and cannot tell whether that omitted one.

**Test.** `LateCopyCompleteness.DisjointRecordingsOfALoopThatFitAtAnotherPassAreIncomplete`. Its check of the packet count is expected to fail.

**Since [the chain](../replay-chain.md) replaced the merger.** A loop is matched at the pass that is nearest in time, also in a short range, and a fill from it has status 4. `LateCopyCompleteness.DisjointRecordingsOfALoopThatFitAtAnotherPassAreIncomplete`.
