# A standby and a publisher that had just started both aired

**Found by** the independent test of the operator's tools (model-run), in 6 of 48 starts over links with a round trip of 40 ms and 3% loss.

**Symptom.** The encoder started just after the main publisher was ready. Subscribers got repeated payloads and a false gap.

**Cause.** A view names a publisher only once its request has a term, a round trip after its acceptance. A claim in between displaced it without a cut.

**Fix.** An ingest rejects a claim without a cut for 0.7 s after it has accepted a publisher that has no term yet.

**Test.** `StartingPublisherTest`.

**Cost.** If that publisher dies at once, the takeover waits for up to 0.7 s more.
