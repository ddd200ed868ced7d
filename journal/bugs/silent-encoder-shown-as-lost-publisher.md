# A publisher with a silent encoder was shown as lost

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** An encoder fell silent while nobody pulled its feed. From the next pull on, `status` and `report` said that the publisher was lost.

**Cause.** An ingest counted a publisher as heard only while the feed lacked no packet that might be due. The last packets had expired before
the pull, so the ingest never learnt their slots, and lacked them until the encoder resumed.

**Fix.** A publisher also counts as heard if its requests say that its last packet is older than the delay.

**Test.** `PublisherActivityTest.AnIngestThatHasMissedTheLastPacketsKnowsThatTheEncoderIsSilent`.

**A relay's own status** said "no signal" for the same reason. The first heartbeat that names the last packet is not older than that packet, so once its slot has
passed, nothing is due and heartbeats suffice. That takes one delay from the first pull. The same test checks it.
