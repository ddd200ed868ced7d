# Payloads repeated if a publisher and its ingest failed together

**Found by** the independent core test (model-run), as a lead: two or three repeated payloads. Its run was not traced. A unit test shows this way to the symptom.

**Symptom.** The gateway changes its ingest, and that ingest fails with the publisher within 0.5 s. A successor with the same stream repeated 27
payloads in one such test, and RTP sequence numbers stepped back.

**Cause.** The other ingest asked the gateways for the last packet only if its own was over 200 ms older than the publisher's last request. It also kept the
answers from the successor's first request, when the predecessor could still be on the air.

**Fix.** It asks whenever the predecessor has not named its last packet, and again at the acceptance.

**Test.** `FailedIngestHandoverTest`.

**Cost.** The successor of a killed publisher waits for one round trip to the gateways, or 100 ms if one of them is down.
