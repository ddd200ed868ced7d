# Adding 50 feeds by reload aborted gateways

**Found by** a model-run tester. Nodes were reloaded one by one, downstream first, while a link with one path carried
one feed.

**Cause.** The progress message behind a batch was never split, and also held an answer for each of up to 256 feeds that
the sender did not know. The connection aborted on its size.

**Fix.** That message is split like the others. The connection drops and logs an oversized message, because a node also
forwards and echoes what peers send. A review of all builders found one more unbounded list, the regions in a heartbeat,
which now has at most 200.

**Test.** `AnswersForManyUnknownFeedsBesideOneStreamAreSplitIntoMessages`, `AnOversizedMessageIsDroppedAlone`, and
`MessageSize.*` for the messages that had no size test.

**Cost.** A simulation no longer aborts on an oversized message. The fuzzers and the test links still do.
