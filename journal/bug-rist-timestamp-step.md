# A step back of RIST timestamps reordered a consecutive stream

**Found by** the independent connector test (model-run).

**Symptom.** ffmpeg's timestamps of B-frames at 1 frame/s, or one wrong timestamp, made a RIST input reorder and discard packets. A loss next to such a step was not counted.

**Cause.** A step back of over 1 s started a run although the sequence numbers continued. Each run's context of librist releases by its own clock, and has its own count.

**Fix.** That rule is removed: a run continues while its sequence numbers do.

**Test.** `RistRunTrackerTest.AStepBackOfTheTimestampsAloneStartsNoRun`.

**Still open.** The rule was the attempt to fix a lasting step back of more than `buffer`. librist then takes the packets for late ones and resets the flow, so about one `buffer`
is lost, and counted (`RistTest.AnInputLosesNothingAtAStepBackOfTheTimestampsAlone`, expected to fail; it asserts the count, which follows with the next released packet).
The first packet does not show whether a step lasts.
B-frames at 2 frames/s also lose 15 to 44 of 650 packets, with a count. Rewriting the timestamps towards librist was not tried.

Under load, 2 of 264 runs of that test lost nothing, for a reason that was not traced. It therefore makes up to five trials.
