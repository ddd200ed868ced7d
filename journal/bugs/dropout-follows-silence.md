# A standby did not fill a short dropout that followed a silence

**Found by** sweep seed 5001586 (model-run). 0.2.0 has it too.

**Symptom.** After a silence of about 1 s, the standby's input returned 0.37 s before the active publisher's. No takeover followed, so that input never aired.

**Cause.** `StandbyMonitor::compare_inputs` dated a loss by the checkpoint before it, and ignores one older than half of the delay. The silence counted towards that age.

**Fix.** If both inputs paused after that checkpoint, the loss dates from the first one's return. The cut uses that checkpoint even if it is older than the delay.
Of 60 simulations with pauses of 0.4 to 7 s, dropouts of 30 to 380 ms, joins and archives, 36 failed before and none after.

**Tests.** `FillsADropoutOfTheActiveInputDirectlyAfterThePause`, `regressions/dropout-follows-silence.toml`.
