# An encoder's restart lost packets at a short delay

**Found by** a model-run tester.

**Symptom.** At a delay of 300 ms, a new source port cost 200 ms of packets, and the input was called silent.

**Cause.** The newcomer's packets waited for a constant 500 ms, past their slots. The input's health did not know of them.

**Fix.** They wait for half the delay, between 100 and 500 ms, and count as held. A sender that has overlapped the selected one still needs 500 ms of silence.

**Test.** `SourceSelector.HoldsARestartForItsTimeout…`.

**Cost.** With a delay below 1 s, a second encoder that starts within a shorter pause of the first takes over.
