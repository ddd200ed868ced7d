# A handover between publishers without a common ingest repeated packets

**Found by** a unit test for [the refused successor](successor-refused-while-predecessor-stops.md). It does not depend on that
fix, and has been seen only in virtual time.

**Symptom.** Each publisher reaches a different ingest, and the successor has input before its predecessor finishes. Subscribers got
25 ms of payloads twice, and in most runs a reported gap of 2 to 15 packets. With a common ingest, the handover is exact.

**Likely cause.** The successor's ingest learns that the predecessor has finished, but not its final packet.

**Attempt.** None yet.

**Test.** `StoppingPublisherTest.ASuccessorAtAnotherIngestWaits` has the expected failure for the repeats, and checks that no payload is lost.

**Fixed since.** The likely cause was right. `ActivePublisher` now carries the final packet, so it arrives in the message that frees the feed.
