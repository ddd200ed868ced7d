# Stopping both publishers 0.5 s apart left the feed `publisher_lost`

**Found by** the independent test of the operator's tools (model-run).

**Symptom.** Both exited with 0, yet 10 of 48 feeds stayed lost, and the break was billed to the venue.

**Cause.** The standby got its signal during its claim. The ingest had recorded it as on air, but it had not seen the acceptance, and closed without sending its end.

**Fix.** `publish` finishes only once its claim is accepted or withdrawn.

**Test.** `AStandbyThatIsStoppedDuringItsClaimEndsTheFeed` runs the same exit sequence on a `Publisher`.

**Limit.** If every reply is lost until the claim's timeout, the end is still not sent.

**Later.** Its exit as a standby now ends the feed through the roster: `AStandbyWhoseClaimOnlyAnIngestHasAcceptedEndsTheFeed`.
