# A handover between publishers lost packets

**Found by** the independent live and venue tests (model-run). A successor that started during the drain cut its predecessor off, which then
exited with 3. A publisher that started during a tolerable cut dropped packets after 2.5 s at a delay of 30 s.

**Cause.** An ingest had one link per feed. Until the acceptance, packets expired by the default delay.

**Fix.** A finished publisher names its last packet, and keeps its link beside the successor's for one delay. A refusal after a signal does
not change the exit status. Until the acceptance, packets are kept for 15 s.

**Test.** `SuccessionTest.AFinishedPublisherRepairsItsLastPacketsBesideItsSuccessor`, `LongDelayTest`.

**Cost.** A publisher that is not accepted holds up to 15 s of input in memory, twice.
