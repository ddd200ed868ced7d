# An SRT group could repair nothing after a change of the delay

**Found by** a model-run tester.

**Symptom.** After `delay_ms` rose by 1.5 s, packets arrived after the output times in their timestamps for half a minute.

**Cause.** The anchor's time offset included the old delay.

**Fix.** An anchor carries the delay at which it was chosen, and each member adds the difference to its own current delay. The first attempt derived a new anchor at each change. But each edge slews in its own steps, so those anchors would conflict.

**Test.** `SrtGroupTest.TimestampsFollowAChangeOfTheDelayAlsoAtALaterMember`.

**Cost.** An appended field. While the delay slews, the members' timestamps differ as their edges' delays do. A member at a 0.3.0 edge does not follow the change.
