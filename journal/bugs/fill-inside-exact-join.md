# A replay inserted later payloads at an exact join

**Found by** a model-run tester, on real processes.

**Symptom.** A standby with a copy 6 s later took over, and the restarted publisher recorded its own, earlier input. The replay had the payloads 0-4506, 5635-6757 and 4507-5245 in that order,
with `discontinuity` and status 0.

**Cause.** The two segments are the successor's lag apart in time, and every interval of over 1 s counted as a break. A recording that shared no payload with the chain was placed there by its time.
Standbys now record before a takeover at a keyframe, which exposed it.

**Fix.** The lag of an exact join does not count towards a break. A longer pause there is still filled.

**Test.** `ExactJoin.TheLagOfTheSuccessorIsNoBreakToFill`.

**Cost.** None measured. Such a recording is an `alternate` unless another break takes it.
