# A listener with a high latency was disconnected by its own limit

**Found by** a model-run tester. Release 0.3.0 does not have it.

**Symptom.** With `latency=1500` and a limit of one subscription, 20 of 78 connections were closed with `subscription_limit` right after the handshake, in a run with four crashes of edges.

**Cause.** If the listener's latency exceeded the expected one, the session closed its subscriber and started another, whose admission could be refused.

**Fix.** A call has one subscriber. It defers its delivery, and gets its release lead with the listener's answer.

**Test.** `test_a_listener_with_a_high_latency_needs_no_second_admission`.

**Cost.** None.
