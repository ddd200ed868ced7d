# One damaged ACK stopped an SRT output for good

**Found by** a tester of the clients (model-run), after about 100 s of randomly damaged traffic.

**Symptom.** After one ACK with a flow window of 0, the decoder had no packet for 30 s. Keepalives held the connection.

**Cause.** libsrt sends nothing at a window of 0 and never probes it, and the decoder has nothing new to acknowledge.

**Fix.** `SrtPeers` closes an output's connection whose window is 0, that has had no ACK for `peeridletimeo`, and on which
packets are being dropped. The last condition spares a full decoder of a sender that waits for it.

**Test.** `test_an_srt_output_closes_a_connection_whose_flow_window_stays_zero`.

**Cost.** The decoder misses about 5 s, and has to reconnect or accept a new call. With `tlpktdrop=0`, libsrt drops nothing, and
the connection stays.
