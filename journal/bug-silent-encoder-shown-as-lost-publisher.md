# A publisher with a silent encoder was shown as lost

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** An encoder fell silent while nobody pulled its feed. From the next pull on, `status` and `report` said that the publisher was lost.

**Cause.** An ingest counted a publisher as heard only while the feed lacked no packet that might be due. The last packets had expired before
the pull, so the ingest never learnt their slots, and lacked them until the encoder resumed.

**Fix.** A publisher also counts as heard if its requests say that its last packet is older than the delay.

**Test.** `PublisherActivityTest.AnIngestThatHasMissedTheLastPacketsKnowsThatTheEncoderIsSilent`.

**Open.** The ingest's own status still says "no signal" until the encoder resumes. The same test expects that failure. A fix needs the last packet's
timestamp in the heartbeat, and has not been tried.
