# A holder's next window kept the status of the previous one

**Found by** a model-run tester, in plain use.

**Symptoms.**

- After a match had ended before its window, the next window had neither `signal_restored` nor `epoch_changed`, and an output that was added got a false `signal_lost`.
- A feed that was suspended at a window's end kept `/health` at 503 while it was delivered.
- A subscription above its holder's limit did not notice its window's end. The 24 s without rights were billed as a `network` gap.

**Causes.** Each window has a new subscription, which assumes a signal, no suspension and no earlier epoch, and reports only changes. `FeedReceiver` copied those reports, and outlived their source.
In the third case, a subscription that needs a new admission waits at one edge for any regional denial. `grant_not_started` counted as one, so the other edge never confirmed the window's end.

**Fix.** `FeedReceiver` owns what its outputs have been told. An acceptance ends a suspension, a subscription's first release reports what has changed since the last one, and a report that changes nothing is dropped.
A denial outside the holder's rights is always put to the other edges and the gateways.

Handing the old subscription's state to its successor was rejected: three classes hold parts of it, and the new delivery record must not inherit it.

**Tests.** `test_the_next_window_ends_a_suspension_and_reports_the_new_epoch` and `Amendment.ASubscriptionAboveItsLimitEndsWithItsWindow`.

**Cost.** None.

**Still open.** A suspension that lasts until its window's end has no `gap` event. A suspended subscription hears no heartbeats, so it does not know the window's last packet. The delivery record has the suspension.
