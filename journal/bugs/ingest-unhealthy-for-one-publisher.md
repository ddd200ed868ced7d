# One dead publisher made both ingests unhealthy

**Found by** a model-run tester.

**How it showed.** They showed "no upstream link is healthy" while they carried the venue's other feeds.

**Cause.** Links of one name were merged as those of input shards, with the worst state. A venue's publishers share a name.

**Fix.** At an ingest, one healthy link of that name suffices.

**Test.** `AnIngestIsHealthyWhileAnotherPublisherOfTheVenueSends`.

**Cost.** None.
