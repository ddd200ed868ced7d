# A listener that answered late started without a keyframe

**Found by** a model-run tester. Release 0.3.0 does not have it.

**Symptom.** After a cut of 2 s during the handshake, the listener's stream began 9 frames before a keyframe, and the records had a gap.

**Cause.** The subscription is admitted before the conclusion, so its first slot did not wait for the answer. The packets released meanwhile were queued, and expired.

**Fix.** The subscriber holds its admission, and requests nothing until the answer. The queue is gone.

**Test.** `test_a_listener_that_answers_late_loses_no_packet_of_its_subscription`.

**Cost.** A listener's first slot counts from its answer, as in 0.3.0.
