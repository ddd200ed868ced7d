# `timeout` stopped `publish` before its last packets were delivered

**Found by** the independent client test (model-run).

**Symptom.** In 9 of 16 runs, `timeout N feedrelay publish` exited with 0 at once. Up to 14 packets were neither delivered nor saved.

**Cause.** GNU `timeout` signals its child and then the process group. `publish` took that for the operator's second signal.

**Fix.** A signal within 100 ms of the first is ignored.

**Test.** `test_a_publisher_drains_after_a_signal_that_is_repeated_at_once`.
