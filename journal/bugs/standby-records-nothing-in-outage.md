# A publisher that died while no ingest was reachable left a hole in the recording

**Found by** reading; it was a known limit.

**Cause.** A standby saved only what it published, and it cannot take over without an ingest.

**Fix.** A standby that has had no view for one delay stamps its history and its input in an epoch that never airs, until it hears of a live
publisher or claims the feed. Replay merges that epoch by content, now also if it shares only its last timestamp with the next one.

A standby with another stream still does not record. Neither epoch would have air time, so a replay would return both streams after every
outage that the active publisher survives.

**Test.** `StandbyTest.AStandbyRecordsWhatAPublisherThatDiesInAnOutageDoesNot`, `AStandbyStopsRecordingOnceItHearsOfThePublisherAgain`.
Expected to fail: `BackupEncoderTest.RecordsWhatAPublisherThatDiesInAnOutageDoesNot`.

**Cost.** After such an outage both publishers upload its input.

**Considered for another stream.** The standby could keep its recording back, and discard it if the same publisher is heard again. After a mere restart
of that publisher, the replay would then hold the whole outage twice in place of a short hole. Filling only the holes needs a mark in the stored epoch,
and a rule for it in the replay's merge. Neither is built.

**Fixed since.** [Epoch links](../epoch-links.md) are that mark, so every standby records. One that starts in an outage, or is stopped within its first delay, now does too.
Test: `test_a_backup_encoder_fills_an_ingest_outage_in_which_the_active_publisher_dies`.
