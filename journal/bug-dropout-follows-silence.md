# A standby does not fill a short dropout that follows a silence (open)

**Found by** sweep seed 5001586 (model-run). 0.2.0 has it too.

**Symptom.** After a silence of about 1 s, the standby's input returned 0.37 s before the active publisher's. No takeover followed, so that input never aired.

**Cause**, from reading. `StandbyMonitor::compare_inputs` dates a loss by the checkpoint before it, and ignores one older than half of the delay. The silence counts towards that age.
No fix was tried.

**Test.** `scenarios.expected_failures/dropout-follows-silence`.
