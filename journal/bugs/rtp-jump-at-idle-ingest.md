# RTP numbers jumped when a publisher restarted at the idle ingest

**Found by** the independent core test (model-run).

**Symptom.** The publisher and the ingest that carried the feed were killed. The next epoch got a random RTP offset, although the gateways knew the last packet.

**Cause.** An ingest asked the gateways once in its life, and not at all if it had ever received a packet of the feed.

**Fix.** It asks for each starting publisher, unless its own last packet is as recent as the predecessor's checkpoints. Such a query still names the dead predecessor
as active. In the first version that made the other ingest drop the successor, so a query no longer displaces anyone.

**Test.** `OneIngestHandoverTest`.

**Cost.** One more round trip to the gateways before a publisher airs through that ingest alone.
