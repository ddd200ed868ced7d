# A stall of `publish` with a RIST input is reported as a silent encoder (open)

**Found by** the independent connector test (model-run).

**Symptom.** After each stop of `publish` for 3 s, subscribers report `source_silent`, although the encoder kept sending.

**Cause.** Not traced. `SourceEpoch` holds the heartbeat for 100 ms after a stall, and librist may need longer to deliver its backlog.

**Fix.** None was attempted.

**Test.** `test_a_stalled_rist_publisher_is_not_reported_as_a_silent_source`, expected to fail.
