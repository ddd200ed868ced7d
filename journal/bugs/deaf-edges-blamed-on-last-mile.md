# Edges that received nothing were billed as the holders' last miles

**Found by** a model-run tester.

**How it showed.** A one-way cut of 6 s towards both edges gave every holder 5.1 s of `last_mile`.

**Cause.** The edges' heartbeats still arrived, so they counted as working.

**Fix.** An edge sends no heartbeat while every path from its gateways is down, and so is recorded as unreachable. Weighing its shortages against the subscriber's account was rejected, because a feed that is off air is a shortage too.

**Test.** `AnEdgeThatReceivesNothingIsUnreachableAlthoughItCanSend`.

**Cost.** None. `status` can still show `unreported` until the edge's timeout has expired.
