# An outage at the start of a match was not recorded if the feed had only standbys

**Found by** the independent test of the operator's tools (model-run).

**Symptom.** The active publisher was restarted before the match, and became a second standby. The encoder started while no ingest was reachable.
That time was lost for good, and `replay` exited with 0.

**Cause.** A standby without input does not take over. In an outage it recorded only a stream that it had matched with an active publisher's.

**Fix.** It also records if its last view had no running active publisher, until it takes over or hears of one.

**Test.** `OutageWithoutActiveTest`.

**Cost.** Two standbys both record such an outage. If they have different streams, a replay returns both.

**Still open.** The independent check of this fix (model-run) cut off an idle standby just before a publisher started. The standby cannot tell that from an outage of both, and records.
With another stream, the replay then begins with what the standby received before the first aired packet. That is a smaller fault than the loss.
`IdleStandbyTest.AnotherStreamIsNotRecorded…` is expected to fail.

**Limit.** A publisher that has died, or has stopped without a packet, counts as running for the delay plus 1.5 s.
A standby that has had under 1.5 s of contact with an ingest, and has heard of no publisher, does not record either.

**Since then** such a recording has the role `standby`, which tells a replay that it did not air, and a standby records however short its contact was.
