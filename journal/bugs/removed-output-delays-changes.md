# Every change of a site waited for a removed SRT output

**Found by** a model-run tester. With a decoder's latency of 8 s, the next switch of another output took 9.6 s.

**Cause.** A change waited for all closing outputs, in case it needed one's port.

**Fix.** It waits only for a file or port that a new output names.

**Test.** None in the repository, because the fault shows only as a duration. The tester's script measures 1.5 s.

**Cost.** A change that needs a file or port which is not released within 15 s is rejected.
