# The gap of a suspension could stay unreported

**Found by** the lab's checker in collapsing runs with 1,000 nodes, and by a model-run tester at the end of a match, whose final bill had no gap packets.

**Cause.** `Suspension` collects one gap, and reported it only before the next keyframe or epoch. Neither comes if the feed or the subscription ends first. It also dropped the gap of a stream that had begun with a gap in place of a release.

**Fix.** The gap is reported when the subscription ends, and a second after its last growth once the suspension is over. The lab now closes a subscriber before it finishes the check, as a user's process does. The tester's script counts 1,964 of 1,964 packets in events and bill.

**Tests.** `ReportsItsGapWhenTheFeedHasEndedMeanwhile` and `ReportsItsGapAfterAStreamThatBeganWithAGap`.

**A subscription that ends in a blackout, or in a suspension,** has not heard which sequence numbers exist, and in a blackout nothing can tell it. It now reports the open range as `tail_unknown`, with the first packet that is neither
released nor reported. A `gap` without `last_sequence` would break existing readers. The end of a match looks like a blackout, so an exit after one has that event too. Test: `FinishNamesTheFirstPacketOfABlackoutOnly`.
This signals the doubt and does not count the packets. For a suspension, the edge or a gateway could send the epoch's end, but only as a lower bound, and only if it carries the feed or has a recent checkpoint. That was not built.
The lab's checker still calls those packets unreported: 13 subscriptions in one seed of `stall-on-shared-host`.

**Still open.** A subscription whose edge has never had its feed reports no `signal_lost`. Its edge's offer is the same as for a feed that is off air.
