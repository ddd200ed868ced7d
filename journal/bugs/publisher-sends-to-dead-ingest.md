# A publisher filled its uplink with packets for a dead ingest

**Found by** simulations of one uplink with 1.35 to 1.6 times the feed's rate (model-run).

**How it showed.** After an ingest crashed, the queue of the uplink grew for 3 s, and subscribers missed 279 packets.

**Cause.** A pull lasts 3 s without renewal, so the publisher sent the feed to the dead ingest and to its successor.

**Fix.** It sends no media to an ingest whose report is overdue by a fifth of the delay, and resumes with the next report.

**Test.** `ShortSlackTest.APublisherSendsNoMediaToAnIngestThatIsCutOff`.
