# A stopping publisher waited for the latency of a connection that had ended

**Found by** a model-run test with random damage on SRT links.

**Symptom.** `publish` still ran 7 s after SIGTERM, and kept calling an encoder that had left. A damaged handshake had probably raised its latency.

**Cause.** The time to drain the input was fixed at the signal.

**Fix.** It shrinks with the receive delay of the inputs.

**Test.** `test_a_stopping_publisher_does_not_wait_for_the_latency_of_an_encoder_that_has_left`.

**Cost.** None.
