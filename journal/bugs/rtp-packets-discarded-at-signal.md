# SIGTERM discarded the RTP packets behind a hole

**Found by** a model-run tester.

**Symptom.** With a raised `max_delay`, 149 received packets were neither published nor counted.

**Cause.** An RTP input stated no receive delay, so `publish` closed it after 20 ms. The same held for the packets of a restarted encoder, and those that wait for the
choice of a payload type.

**Fix.** All three waits count in `get_receive_delay`.

**Test.** `test_a_signal_publishes_the_rtp_packets_that_wait_behind_a_hole`.

**Cost.** `publish` with an RTP input stops about 130 ms later, or 600 ms while a hole is open.
