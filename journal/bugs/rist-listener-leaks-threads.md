# An encrypted RIST listener kept threads and memory of past encoders

**Found by** the independent client test (model-run).

**Symptom.** After 88 s of encoder restarts, `publish` has 18 to 22 threads instead of 13, and 62 to 75 MiB instead of 25, also two minutes later.
Without `secret`, the thread count returns to 13.

**Cause.** librist 0.2.7 skips the session timeout of a flow that has had no data since its start or its last reset (`receiver_pthread_protocol`). So an encoder
that ends between its RTCP and its first data leaves a flow and its thread, with any profile.

**Fix.** `RistReceiverPool` gives each run of a sender a context of librist, and destroys it after twice `buffer` plus 2 s of silence. `malloc_trim` then returns its memory. Runs beyond 32 at a time share one context.

**Test.** `test_an_encrypted_rist_listener_ends_the_threads_of_past_encoders`.

**Cost.** One more thread for each run.
