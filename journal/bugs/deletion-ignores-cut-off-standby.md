# A deletion exited with 0 although a standby was cut off

**Found by** a model-run tester.

**Symptom.** By reading: that standby's spool can have the selected packets.

**Cause.** The plan looked at open epochs, and not at open runs.

**Fix.** It reports a run that has not been heard for 5 s, with the command that ends it.

**Test.** `StandbyRuns.ADeletionNamesSuchAStandby`.

**Cost.** Status 4 until that standby returns or is ended.
