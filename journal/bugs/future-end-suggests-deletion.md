# A clip that ended in the future suggested deleting the epoch on air

**Found by** a model-run tester.

**Symptom.** With `--to now+8s` it failed after 2.7 s, and the suggested command erased 313 packets.

**Cause.** The survey waited only 5 s, and the reporter took the time up to `--to` for a pause.

**Fix.** A replay waits for an end within `--timeout`. Neither `replay` nor `delete` suggests ending an epoch that is being recorded.

**Test.** `SelectionEnds.NoProblemSuggestsDeletingFromAnEpochThatIsOnAir`, `ReplayCompleteness.TheClockOfTheClientDoesNotMatter`.

**Cost.** None.
