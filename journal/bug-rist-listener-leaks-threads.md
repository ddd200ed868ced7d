# An encrypted RIST listener keeps threads and memory of past encoders (open)

**Found by** the independent client test (model-run).

**Symptom.** After 88 s of encoder restarts, `publish` has 18 to 22 threads instead of 13, and 62 to 75 MiB instead of 25, also two minutes later.
Without `secret`, the thread count returns to 13.

**Cause.** Not traced.

**Fix.** None was attempted.

**Test.** `test_an_encrypted_rist_listener_ends_the_threads_of_past_encoders`, expected to fail. It showed the leak in 8 of 10 runs.
