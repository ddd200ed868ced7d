# `replay --keyframe` starts epochs too early and skips packets

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** After three seamless takeovers, with `--from` where the last replaced epoch overlaps its successor, it returns packets 400-1978 and 2300-2649 instead of 2300-2649, with status 0. Two takeovers do not show it.

**Cause.** By reading: `extend_to_keyframe` resets the replaced epoch's keyframe, then treats that epoch as lacking one and follows its predecessors.

It also went back across a deletion, to a keyframe from which nothing could be decoded.

**Fix.** The search does not start from an epoch whose successor has the keyframe, and crosses no deletion into an earlier epoch.

**Test.** `RandomFaults.DeletionsAndReplaysByTimeMatchTheModel` shows the deletion, in the `asan` preset. `ReplayCompleteness.TheKeyframeSearchDoesNotContinueBehindAReplacedEpoch` shows the three takeovers.
