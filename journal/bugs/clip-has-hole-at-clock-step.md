# A clip had an unreported hole where a clock stepped back

**Found by** a model-run tester.

**Symptom.** It had 0 to 2000 and 2528 to 3000, with `join: exact` and status 0.

**Cause.** `--to` was applied to each epoch's own timestamps.

**Fix.** The clip includes what lies between its packets. Beyond a step of 31 s, a check at run time emits `discontinuity`. See
[chain-selection.md](../chain-selection.md).

**Test.** `SelectionModelTest`, `SelectionEnds.PacketsThatAreLeftOutAtALargeClockStepAreADiscontinuity`.

**Cost.** Such a clip is longer than its range by the step.
