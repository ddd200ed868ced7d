# Packets that an SRT decoder gave up were not reported

**Found by** the independent connectors test (model-run). With 3% loss and a round trip of 100 ms, 3 to 26 of 3,000 packets
were missing, while `replay` was `complete` and `subscribe` had `dropped_packets` 0. On loaded cores, a rendezvous decoder
once lacked a replay's last 3 packets.

**Cause.** A receiver acknowledges what it drops as too late (`rcvDropTooLateUpTo` in libsrt 1.5.1), and only the sender's
drops were counted. The output closed half a round trip after its last packet was due.

**Fix.** A receiver drops no packet before its latency has passed. `SrtDropEstimator` therefore counts the packets whose
acknowledgement took the latency plus the shortest round trip, up to the number of losses reported for them. A replay closes
500 ms later. The final `delivery_record` is written after the output has finished.

A default latency of 1 s for replays was tried and removed: a decoder's default buffer of 8,192 packets holds that only up to
86 Mbit/s, so faster replays would lose packets on a perfect link.

**Test.** `SrtOutput.CountsAPacketThatItsDecoderGivesUp`, `SrtDropEstimatorTest.*`.
The loss of the last packets did not repeat, and has no test.

**Cost.** The count errs upwards, because acknowledgements are 10 ms apart: 103 for 26. A replay whose repairs arrive in the
last 10 ms of the latency can be `incomplete` without a loss.
