# Replay repeats payloads if a successor is killed during its handover

**Found by** the random handovers of the independent check of the venue fixes (model-run).

**Symptom.** A successor whose copy was 1 to 1.3 s later was killed directly after `ready`. In 4 of 4 runs, replay ended with 4 to 10 payloads that its
predecessor had aired, for example 0-599 and then 569-575. Nothing repeated live.

**Cause,** by reading. The next publisher saves the input that waited in a [tentative epoch](waiting-input-lost-at-sigkill.md). A replay compares
epochs that do not overlap in time only if both clocks are measured, and this one's is not.

**Not tried.** Dropping that condition could omit saved packets of an epoch with a wrong clock, which is worse than a repetition.

**Test.** `StreamMerger.OmitsTheLaterCopyOfASuccessorThatWasKilledDuringItsHandover` is expected to fail. It models the suspected cause.

**Since [the chain](../replay-chain.md) replaced the merger.** An epoch without a link is a side range, and is compared with 30 s of the chain whatever its clock. `ReplayAssembler.OmitsTheLaterCopyOfASuccessorThatWasKilledDuringItsHandover`.
