# With a delay above 45 s, every join started two fifths of the delay late

**Found by** the independent live-delivery test (model-run).

**Symptom.** The first packet came 20 s after the acceptance at a delay of 50 s.

**Cause.** A sender takes a request with less margin than a 32nd of the delay for the end of a blackout, and sends newer packets first.
A joiner's margin is 1.4 s at any long delay.

**Fix.** A margin of 125 ms suffices at any delay.

**Test.** `LaggingPeerTest.AJoinerIsServedFromItsFirstSlotAtTheLongestDelay`.

**Cost.** None. Delays up to 4 s behave as before.
