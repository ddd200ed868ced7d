# A stall of the subscriber's host was blamed on the network

**Found by** the independent live-delivery, connector and delivery-record tests (model-run).

**Symptom.** After SIGSTOP, packets that had arrived were in gaps without `host_late`, the delivery record said `network`, and `signal_lost` was
reported. It took a feed that sends frames as bursts, or few packets.

**Cause.** The release buffer skipped the late packets without reporting them, took them for a hole before the next packet, and waited for a
repair. They expired meanwhile, and were reported in pieces, of which only the first had the count of late packets.

**Fix.** A run of late packets is reported at once, as a gap of its own. Packets that did not arrive are in other gaps.

**Tests.** `ReleaseModelTest.AttributesEveryPacketThatAStallMakesLateToTheHost`, `ReleaseBufferTest.ReportsLatePacketsBeforeItWaitsForTheNextOne`.

**Cost.** A stall on a lossy link can give several `gap` events instead of one.
