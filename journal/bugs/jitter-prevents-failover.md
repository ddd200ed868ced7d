# Jitter on a subscriber's line kept it at a choked edge

**Found by** the independent live-delivery test (model-run).

**Symptom.** With 0 to 25 ms of random delay per packet, a subscriber stayed 12 s with an edge that had half the feed's rate, beside an idle sibling.

**Cause.** A spare link's rate is the length of a 20 ms train over the time from its first to its last arrival. Jitter near 20 ms made every idle link
fail, and a failed spare is no better than the failing link.

**Fix.** The messages of a train are numbered. A bottleneck keeps their order, so the longest time by which one is overtaken is jitter.
Up to that much is deducted from the spread, as a least-squares fit of the arrival times indicates. Deducting all of it passed too many choked links.

**A second cause** remained, and the same case still missed 900 to 4,062 packets. A receiver compares the packet counts of consecutive progress messages. One that overtook
packets counted as loss, and the surplus of the next one was ignored, so both edges failed in turn without any loss. Packets that turn up late now excuse as many of the next
deficit (`reorder_filter.h`).

**A third cause** left the case failing in 4 of 20 runs, with 550 to 4,005 packets. Progress messages were ordered by their send times, and an answer to a query can have the
same one as a regular message. When two such messages swapped, the count of sent packets underflowed in `LinkReceiver::measure_path`, and the idle edge looked lossy.
Their packet counts now order them.

That fix (`13e01f68`) was first reverted, because `brief-backbone-cut` then missed 2 to 12 packets with the seed 1000000. The seed shows another bug:
[hedges started on paths that already had a queue](catch-up-fills-shared-last-mile.md). It passes with both fixes.

**Tests.** `TrainMeterJitterTest.JitterFailsNoIdleLinkAndPassesNoChokedOne` and `ReorderFilterTest.*`.

**Cost.** A choked spare can pass, and then fails on the feed itself. In a model with 25 ms of jitter and half the feed's rate, 55 of 2,000 trains of
7 messages passed, and 1 of 2,000 with 18. Jitter that keeps the order still counts against a train: one train cannot tell it from a bottleneck.
