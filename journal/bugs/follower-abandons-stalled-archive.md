# `--follow` never asked an archive again whose disk had hung

**Found by** a model-run tester.

**Symptom.** After a stall of 24 s it reported only gaps.

**Cause.** A stalled archive got no request, and only a reply ended that state.

**Fix.** It still gets requests. They only do not prolong the wait for a hole.

**Test.** `SelectionEnds.AFollowerAsksAnArchiveAgainWhoseDiskHasHung`.

**Cost.** None.
