# A simple-profile RIST output sent nothing once its decoder's RTCP had ceased

**Found by** a tester of the clients (model-run).

**Symptom.** With the return path cut, no media was on the wire for 10 s, while `delivery_record` counted 1,355 packets as
released, without a gap or an event. `replay` exited with 0 although the decoder lacked 394 packets.

**Cause.** The output treats the simple profile as having no session. librist marks a peer that has once answered as dead after
`session_timeout`, skips it, and still accepts every packet.

**Fix.** `RistOutputProxy` gives librist's simple-profile sender a session timeout of 2^31 ms. The URL's `session-timeout` still
decides how long a replay waits for the decoder's last answer.

**Test.** `test_a_simple_rist_output_keeps_sending_after_the_last_receiver_report`.

**Cost.** The output keeps sending to a decoder that is down, as it did to one that had never answered. librist has no infinite
timeout, so it still stops after 24 days without any RTCP.
