# The gap of a suspension could stay unreported

**Found by** the lab's checker in collapsing runs with 1,000 nodes, and by a model-run tester at the end of a match, whose final bill had no gap packets.

**Cause.** `Suspension` collects one gap, and reported it only before the next keyframe or epoch. Neither comes if the feed or the subscription ends first. It also dropped the gap of a stream that had begun with a gap in place of a release.

**Fix.** The gap is reported when the subscription ends, and a second after its last growth once the suspension is over. The lab now closes a subscriber before it finishes the check, as a user's process does. The tester's script counts 1,964 of 1,964 packets in events and bill.

**Tests.** `ReportsItsGapWhenTheFeedHasEndedMeanwhile` and `ReportsItsGapAfterAStreamThatBeganWithAGap`.

**Still open.** A subscriber that exits in a blackout, or is suspended from one until it exits, has not heard which sequence numbers exist. It has reported `signal_lost`, and no range. The checker calls those packets unreported: 13 subscriptions in place of 52 in one seed of `stall-on-shared-host`. A subscription whose edge has never had its feed reports no `signal_lost` either.
