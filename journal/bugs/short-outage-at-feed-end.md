# An outage under 0.5 s at a feed's end counted as off air

**Found by** reading, as the remainder of [an earlier fix](outage-at-feed-boundary-billed-as-off-air.md).

**How it showed.** The edges die just before the publisher's last packets. The subscriber never hears of those, and its availability is 1.

**Cause.** Whether the subscriber had the last packet was decided by comparing two times, which come from two gateways' clocks and need a tolerance.

**Fix.** The publisher's declaration of the end has its last epoch and sequence number, and a gap's span has those of the release before it. If the span's
is earlier in the same epoch, the span is a gap until the last slot, and for at least 1 ms. The clocks now determine only its length.
The new end-to-end test also showed that an exit directly after `signal_lost` reported no span for that loss. The final report now has it.

**Tests.** `ShortFinalOutageTest`, `AnOutageJustBeforeTheEndIsAGap`, `test_packets_that_are_missed_just_before_the_end_are_a_gap`.

**Cost.** About 15 bytes in each gap's record. Record files have two new fields after each frame's list, where release 0.2.0 ignores them.

**Limit.** A whole epoch of under 0.5 s that the subscriber never hears of still counts as off air. `AShortEpochThatTheSubscriberNeverHeardOfIsAGap` is expected to fail.

**Later.** [Causes on evidence](../evidence-for-causes.md) removed that limit: a segment that lies within a span is a gap, however short. The test passes.
