# A shortage of CPU time made releases early

**Found by** a run of `many-feeds.toml` on a saturated host, which released packets 31 ms early. That run was not traced.

**Symptom.** The simulator reproduces it with 12 feeds, 70 subscriptions, that scenario's faults, and `shared_cores` around the relays' need. Of 60 such scenarios, two released
201 packets up to 22.5 ms early, and five had an error above 10 ms.

**Cause.** The [clock estimator](../clock.md) takes a link's shortest round trip to be symmetric, and its samples used the time at which a worker read a message. While a worker has a backlog,
every message to it waits, so no minimum removes that time. A link that starts then has an error of half of the wait: early if the upstream is behind, and late if the receiver is.
The errors of a chain's links add up.

**Fix.** The kernel's timestamps give each message's wait. The receiver subtracts its own, and `LinkProgress` has an appended field with the wait of the echoed report.
In the same 60 scenarios, none of 6,081,011 packets was early or late, and the largest error was 9.2 ms.

**Test.** `SocketWaitTest`.

**Cost.** One to three bytes in a progress message whose echo has waited for a millisecond or more.

**Still open.** An upstream of an earlier release does not send the field. The time between a message's timestamp and its transmission still counts as the path's.
