# A restarted publisher took the feed from a standby with a later copy

**Found by** a model-run tester.

**Symptom.** With a lag of 6 s, a publisher that restarted 1 s after its SIGKILL took over at a keyframe. Up to 1,493 payloads never aired, without a gap.

**Cause.** The standby renewed its reservation only while the feed had no stall, and a dead publisher causes one after 0.8 s.

**Fix.** It renews the reservation for as long as its copy is due and its input runs. The feed pauses for the lag, as it does without the restart.

**Test.** `StandbyOffsetTest.ARestartedPublisherWaitsForALaterCopy`.
