# One unmatched copy blocked a merged leg, and a backlog was published twice

**Found by** a model-run tester.

**Symptom.** After one damaged payload on a leg, it filled no loss for a second. A leg that delivered a backlog of 2.5 s repeated 558 packets when the other one failed.

**Cause.** `RtpMerger` recognized a copy only by its fingerprint, within 2 s. Anything else waited at the head of its leg as a possible restart.

**Fix.** A restart breaks the numbers of each leg. A packet that continues its own leg, and that the output has passed, is a copy.

**Test.** `RtpMerger.RepeatsNothingOfALegsBacklog…`, `RtpMergerTest.FillsLossesFromALegThatHasDeliveredOneDamagedCopy`.

**Cost.** None. If the damaged copy comes first, it is published.
