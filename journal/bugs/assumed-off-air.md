# Missing knowledge counted as off air

**Found by** the independent records test (model-run). The dashboard test (model-run) saw it too. A dead publisher, a silent encoder, a one-way cut or
an unreachable venue became off air after a restart or a timeout, with the state `on_air`. In the other direction, a lost close frame turned an
orderly exit into an endless outage, an orderly end raised a brief alert, and feeds that nobody pulled had false states.

**Cause.** Off air was the default for an ingest that knew nothing. The only sign of an orderly exit was an unacknowledged close frame, which an idle
timeout sends too, and only the ingest's memory kept it. Only the leader's own links counted.

**Fix.** Each request of a publisher carries its first packet, last packet and declared end, and the publisher waits for the acknowledgement of the
end. An input error declares no end. Gateways store both as records. A feed is off air only if the ledger has no packet of it, or a declaration after the last one. Air time is dated
back to the first packet, and is removed from off-air events when they are read. Gateways relay the ingests to their leader. The feeds of a dead
region are `unknown`.

**Test.** `tests/monitoring/feed_state_test.cpp`, `random_faults_test.cpp`, `tests/node/publisher_activity_test.cpp` and `tests/e2e/test_feed_end.py`.

**Cost.** A publisher that no ingest answers exits up to 2 s later. Record files have four more event kinds, which release 0.2.0 skips. An end that
only ingests have heard is lost if they restart before any gateway returns; the feed then shows as lost.
