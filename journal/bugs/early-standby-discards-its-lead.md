# A standby with an earlier copy discarded its lead

**Found by** a model-run tester.

**Symptom.** With a lead of 8 s, a stop of the active publisher 10 s after the standby's start lost 3,344 payloads, live and in the replay, without a gap.

**Cause.** The history covered 1.5 delays and the measured lead, which was zero until the active publisher had reached the standby's first payload. A replaced publisher had trimmed its history in the same way.

**Fix.** Input is discarded only up to a position that the feed has. See [input alignment](../input-alignment.md), which has the cost too.

**Tests.** `StandbyOffsetTest.AnEarlierCopyIs*`, `AReplacedPublisherKeepsItsEarlierCopyForTheNextTakeover`, `OffsetStandbyModelTest`.
