# `--keyframe` started inside a keyframe interval at the start of the rights

**Found by** a model-run tester.

**Symptom.** The clip had up to 61 frames before its first keyframe, with status 0.

**Cause.** No keyframe was available, and nothing checked the first packet.

**Fix.** The replay returns the range, names the problem, and exits with 4. Starting at the next keyframe would drop selected packets.

**Test.** `SelectionEnds.AKeyframeBeforeTheGrantMakesTheReplayIncomplete`.

**Cost.** None.
