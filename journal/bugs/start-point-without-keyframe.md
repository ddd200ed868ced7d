# Subscriptions started without a keyframe after a scene cut

**Found by** a model-run tester.

**Symptom.** With a keyframe interval of 10 s, every PAT from 5.5 s after a scene cut was a start point.

**Cause.** The timeout of the fallback followed from the last interval, which bounds no later one.

**Fix.** A stream that has had a keyframe gets the full 15 s. Unmarked keyframes start the fallback only when they have been seen.

**Test.** `KeyframeMarker.WaitsForALongFirstIntervalAndForOneAfterASceneCut`, `FallsBackToPatsWhenTheKeyframesStop`.

**Cost.** If keyframes stop for good, start points return after 15 s instead of 5.5 s. A stream that is joined over 5.5 s before its first keyframe still has false ones
until then.
