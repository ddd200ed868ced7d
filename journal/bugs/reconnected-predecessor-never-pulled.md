# A stopped publisher that reconnected lost its last packets without a gap

**Found by** the independent test of the publisher fixes (model-run). With a handover during a 0.95 s cut, at a delay of 5 s, 91 packets were
neither released nor reported.

**Cause.** A feed's scheduler knows only the successor's link. The predecessor's link kept the pull that it had, and a new link had none.

**Fix.** `PublisherGate` pulls from every draining link while the feed is requested. A feed may have three, so that quick handovers do not
close each other's.

**Test.** `OutageTest.AFinishedPublisherThatReconnectsBesideItsSuccessorRepairsItsLastPackets`.

**Cost.** The successor has chosen its RTP sequence numbers without those packets, so it starts [another epoch](rtp-numbers-step-back.md).
