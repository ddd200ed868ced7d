# A takeover at a keyframe dropped packets that the gateways already held

**Found by** a random test of successions in the simulated network. A publisher restarted just after a short epoch had ended, and none of that
epoch was released or reported.

**Cause.** The cut was always at a checkpoint within the coverage. A standby that has just started has only the epoch's start and its newest
checkpoint, so it cut at the start. That is harmless only if it can supply what follows.

**Fix.** A cut without a match in the input lies at the end of the gateways' coverage.

**Test.** `StandbyTest.ATakeoverAtAKeyframeKeepsTheShortEpochOfAFinishedPublisher`.

**Cost.** None.
