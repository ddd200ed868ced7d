# An edge ignored the flags of a receiver's handshake

**Found by** a model-run tester.

**Symptom.** With `tlpktdrop=0`, a cut of 2 s deadlocked libsrt for good. With `nakreport=0`, one lost loss report cost a short cut's packets.

**Cause.** The sender assumed libsrt's defaults. Its drop requests block a receiver whose output thread spins on a hole.

**Fix.** As libsrt's sender does, it retransmits without a deadline to a receiver that skips no packet, retransmits all unacknowledged packets to one that does not repeat its reports, and sets the retransmission flag only if the receiver knows it. The latency that it imposes allows for payloads that a small `mss` divides.

**Test.** `test_srt_differential.py`, and `SrtSenderTest.AReceiverThatSkipsNoPacket*`, `AShortCutLosesNothingIfTheOnlyLossReportIsLost`.

**Cost.** Without periodic reports, loss can double the traffic. A receiver that skips no packet is disconnected if it lacks one for 10 s.

**What failed.** The first version waited for the acknowledgements to stall, as libsrt does. The timer that repairs the oldest packet then kept them creeping, one packet per timeout. The differential test showed it in one of ten runs, and `ACutEarlyInASparseStreamLosesNothingWithoutLossReports` does always.
