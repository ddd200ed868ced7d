# A refused subscription closed an open connection to a listener

**Found by** a model-run tester.

**Symptom.** At the start of a window a listener was disconnected four times, so ffmpeg exited and missed the match.

**Cause.** The edge asked for admission after the handshake. Every refusal had that effect, also a limit or a full region.

**Fix.** The subscription is admitted between the induction, which the listener's application does not see, and the conclusion. See [srt-calling-edge](../srt-calling-edge.md).

**Test.** `test_a_listener_is_connected_only_once_it_is_admitted`.

**Cost.** A listener that rejects the conclusion holds an admission for one round trip per call.
