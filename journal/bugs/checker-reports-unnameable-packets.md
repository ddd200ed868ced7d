# The checker demanded gaps that no subscriber can name

**Symptom.** Sweep seeds 5551164 and 5550336 failed with "neither released nor reported". The release buffer was suspected, wrongly.

**Cause.** In the first, a killed publisher's last packets reached no node, and its next epoch had no packet before the run ended. The checker lets `epoch_changed` stand for such a tail,
but only on reaching a later packet. In the second, the active publisher's input had a dropout while all ingests were down. The standby's recording, which never airs, had numbers for it, so the checker
expected a gap in an epoch whose numbers are consecutive.

**Fix.** Both now count as implied: they are missed unless the schedule leaves them no healthy path.

**Test.** `CheckerTest.AnEpochChangeStandsForADeadPublishersTail…`, `StandbyCheckTest.ADropoutThatOnlyAnotherEpochHas…`, and the regressions `lost-tail-before-empty-epoch` and `dropout-during-ingest-outage`.
