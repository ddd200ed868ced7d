# gosrt played an edge's stream late

**Found by** a model-run tester.

**Symptom.** A caller was 2.75 s late, and MediaMTX as a listener 68 s.

**Cause.** Timestamp 0 lay long before the handshake, so that no payload's timestamp was negative. gosrt before 0.13 takes it for the time of the conclusion, as it is with libsrt.

**Fix.** Timestamp 0 is the time of the conclusion, and the first slot is at least one release lead ahead. Groups, which only libsrt has, keep their shared origin.

**Test.** `test_timestamp_0_is_the_time_of_the_acceptance_and_no_payload_precedes_it`.

**Cost.** With a latency above 1.25 s, the first packet comes later by the excess.
