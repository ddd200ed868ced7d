# A standby with a later copy filled no dropout, and ignored a one-way cut

**Found by** the independent core test (model-run). With the standby's copy 300 ms later, a dropout of the active input was lost live and in replay,
without a gap. After a one-way cut of the active publisher there was no takeover for 8 s.

**Cause.** Each checkpoint was compared once, at a fixed age, before the later copy had it. A chance match also left the input marked as incomplete,
which disabled `delivery_stalled`. And the standby waited for its copy of the newest checkpoint, which a publisher that only sends keeps advancing.

**Fix.** The comparison waits for the measured lag. The copy is due when it reaches the time at which the publisher was last heard, and the
checkpoints of that time are kept until then.

**Test.** `LaterCopyTest`, `ShortLagTest`.

**Cost.** None.

**Limit.** A dropout is filled only if its end reaches the standby within three quarters of the delay of its start. Later, subscribers would
release the packets behind it before they learn of the cut.

**After an outage of the standby,** a copy that was 7 s later counted as another stream, and the takeover repeated 6 s. There were no checkpoints for the
time that the copy had reached. The last measured lag now holds until the copy is past the outage. Test: `StandbyTest.RemembersTheLagOfItsCopyOverAnOutage`.
