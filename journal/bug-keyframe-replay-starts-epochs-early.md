# `replay --keyframe` starts epochs too early and skips packets

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** After three seamless takeovers, with `--from` where the last replaced epoch overlaps its successor, it returns packets 400-1978 and 2300-2649 instead of 2300-2649, with status 0. Two takeovers do not show it.

**Cause.** By reading: `extend_to_keyframe` resets the replaced epoch's keyframe, then treats that epoch as lacking one and follows its predecessors.

**Not fixed.**
