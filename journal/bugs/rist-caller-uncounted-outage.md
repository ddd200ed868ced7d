# A calling RIST input reported only a part of a long outage

**Found by** a model-run tester.

**Symptom.** After a cut of 13 s, `lost_packets` was 2,086 of 3,953. A stop of `publish` for 6 s left up to 116 uncounted.

**Cause.** A listening sender does not number its input while it has no session, so no receiver can count it. The timestamps give only its duration.

**Fix.** A caller that hears its sender again after over 2 s, the default session timeout, writes `input_loss_unknown`.

**Test.** `RistTest.ACallerReportsAnUnknownLossAfterACutThatEndsTheSession`.

**Cost.** The event also follows a slow restart of the encoder.
