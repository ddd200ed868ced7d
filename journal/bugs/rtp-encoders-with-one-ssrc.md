# Two RTP encoders with one SSRC were interleaved

**Found by** a model-run tester.

**Symptom.** With sequence numbers within 100 of each other, the feed changed between them every few frames.

**Cause.** A new address joined a source by its numbers alone, as a second path or a new NAT port does.

**Fix.** It leaves the source once the two addresses have different packets for one number.

**Test.** `RtpSourceTracker.TellsASecondPathFromASecondEncoderByThePayloads`.

**Cost.** One more hash per packet. An encoder whose numbers are ahead passes until the first one reaches them, at most 100 packets.
