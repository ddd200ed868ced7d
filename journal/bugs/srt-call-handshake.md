# Calls to distant or old listeners went wrong

**Found by** a model-run tester.

**Symptom.** A listener was 125 ms late at a round trip of 300 ms. One with libsrt 1.3.0 never connected.

**Cause.** The round trip was measured from the last repetition of the induction. A conclusion without a destination ID was discarded.

**Fix.** Each induction has another initial sequence number, which the response repeats. That field also identifies a conclusion without a destination.

**Test.** `SrtHandshakeTest.ACallerMeasuresARoundTripAboveItsRetransmissionInterval`.

**Cost.** None.
