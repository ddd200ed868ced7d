# A standby discarded the only copy of a dropout

**Found by** `OffsetStandbyModelTest`. The manual listed it as a limit.

**Symptom.** If the active input dropped out and the standby's copy was too late to fill that live, no recording had those payloads.

**Cause.** The standby compared the inputs only for one delay, and recorded only while it heard no active publisher.

**Fix.** `DropoutDetector` compares the whole copy with the checkpoints, and the standby records what the feed lacks. It costs the upload of about 5 s of the feed for each dropout.
Until its copy has passed a pause, it does not vouch for that one, so a replay of it exits with 4 meanwhile.

**Tests.** `StandbyOffsetTest.ALaterCopyOfADropoutIsSaved`, `StandbyRunTest.ALaterCopyVouchesForNoPauseThatItHasYetToPass`.

**Not possible.** Such payloads cannot air: their slots have passed when the standby gets them.
