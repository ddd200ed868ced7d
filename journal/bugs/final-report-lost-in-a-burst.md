# One burst of loss at an orderly exit shortened the bill

**Found by** `feedrelay-lab sweep --billing`, in 2 of 120 seeds.

**How it showed.** A subscriber exited in an interruption of 88 ms, on a healthy path. `report` had 118 of its 126 packets, and the subscription counted as silent, which is an `unreported` gap.

**Cause.** The final report was sent three times at one instant, and nothing acknowledged it. It was stored only if the subscriber already knew that it had no edge.

**Fix.** The relay that gets a final report says so in an appended field of `DeliveryAcknowledgement`. `Subscriber::stop` repeats the report every 100 ms until then, and after 1 s it is stored for the next run.
An `end_index` could not carry this: a resender would drop spans that no gateway has yet.

**Test.** `BillingTest.ASubscriberThatExitsInAShortInterruptionIsBilledExactly`.

**Cost.** An exit takes one more round trip. With an edge of 0.3.0 it takes 1 s, and leaves a `.report` file.

**Left.** The reports at the end of a window and at a final refusal are still sent without an acknowledgement.
