# A restart discarded 0.45 s of a padded stream

**Found by** the independent check of the handover fixes (model-run), as a regression of `b969112`.

**Symptom.** With ffmpeg's CBR output in 188-byte datagrams, a successor discarded about 3,000 payloads, live and in the recording, without a gap.

**Cause.** Its first fingerprint, of null packets and tables, had also occurred 1.6 s earlier. The predecessor's last payload confirmed that match, although it was a null packet.

**Fix.** A last payload that recurs confirms no match if the ingests have failed to find a probe from before that payload's expected arrival.

**Test.** `HandoverTest.RecurringPaddingIsNoLaterCopy`.

**Limit.** Probes are 50 ms apart, so none refutes a false match within about 70 ms of the predecessor's end.
