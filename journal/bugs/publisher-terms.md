# Two publishers stayed on the air, or a replaced one took the feed back

**Found by** the independent venue test (model-run). After a partition had healed, a spare publisher and the original one both stayed
accepted. A publisher that had been cut off displaced its healthy successor, and payloads repeated.

**Cause.** Only a standby's takeover had a term, ingests exchanged views only of such feeds, and they forgot the term after 5 s.

**Fix.** Every publisher takes a `Term` when it goes on the air, every feed is reported, and the highest term never expires. Restarted
ingests still lose it, so a publisher that is on the air nowhere displaces nobody who is heard. One that outlives its successor starts a new
epoch, because subscribers have left the old one.

While no gateway reaches both ingests, both publishers air. Each side sees exactly what it would see if the other had died, and then it must
air.

**Test.** `SuccessionTest.TheLaterPublisherStaysAloneAfterAPartition`, `ARivalAtAnotherIngestIsRefused`,
`AReplacedPublisherThatOutlivesItsSuccessorStartsAnEpoch`, `ReturnTest`. `test_a_replay_reports_two_publishers_that_aired_in_a_partition` shows the signal of that limit.

**Cost.** Four small reports per second, feed and ingest.
