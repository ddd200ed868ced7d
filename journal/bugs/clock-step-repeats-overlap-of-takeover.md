# A clock step just after a takeover by a later copy repeated payloads

**Found by** `OffsetStandbyModelTest`.

**Symptom.** Subscribers got 137 payloads twice, under two `exact` joins.

**Cause.** A later copy cuts up to one delay before the end of the failed publisher. Subscribers skip that overlap only in the takeover's own epoch, and the step ended that one.

**Fix.** The step waits until the copy has passed the overlap, which is at most one delay and one timeout.

**Test.** `StandbyTest.AClockStepWaitsUntilALaterCopyHasPassedTheReleasedPayloads`.
