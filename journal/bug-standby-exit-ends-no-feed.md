# Publishers that exited as standbys never ended a lost feed

**Found by** the independent test of the operator's tools (model-run).

**Symptom.** Both publishers were killed, restarted without input as standbys, and exited in order. The feed stayed `publisher_lost` until the next match.

**Cause.** Ingests record the end of an accepted publisher only.

**Fix.** A standby offers its end to the archives if the ingests have not heard an unfinished active publisher for one delay, and at least 1.5 s.

**Test.** `AStandbyWithoutInputEndsTheFeedOnlyIfTheActivePublisherIsLost`.

**Limit.** Ingests that have forgotten that publisher cannot show that it is lost, so the outage then lasts until the next one.
