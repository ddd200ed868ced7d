# A silent feed disconnected its SRT callers at the timestamp wrap

**Found by** a model-run tester.

**Symptom.** Every 72 minutes, a caller was disconnected if its feed was silent then.

**Cause.** The sender counted only data packets as telling the receiver of the wrap. From libsrt 1.5.1 on, keepalives do (`CUDT::processKeepalive`).

**Fix.** They count if the handshake has that version. Older receivers cannot learn of the wrap, and are still disconnected.

**Test.** `SrtSenderTest.ASilentStreamOutlastsTheWrapIfTheReceiverLearnsItFromKeepalives`.

**Cost.** None.
