# A gateway with a fast clock made subscribers miss 8 s

**Found by** a model-run tester: a gateway restarts under `faketime` with its wall clock an hour ahead, and then an edge crashes. Every subscriber had 8 s of gaps in 4 of 5 runs.

**Wrong guess.** The region's clock follows its fastest node, so we suspected expired tickets. But the failover took 30 ms, and no claim was refused. The status showed round trips of 1 µs on the gateway's links.

**Cause.** A datagram's wait in its socket was the process's wall clock minus the kernel's timestamp, here an hour for every datagram. [Clock samples subtract that wait](socket-wait-shifts-releases.md),
so the gateway's offsets were half an hour off, and so were the slots of whoever pulled from it. The crash only made the remaining edge choose that gateway.

`faketime` is not needed. The wall clock's offset was noted after the read that emptied the socket, so a step between the two passed as the wait of a datagram that arrived meanwhile.
One such sample is the link's shortest round trip for good. The wait of the oldest unread datagram was not checked against steps at all.

**Fix.** The invariant is that no datagram has waited for longer than the monotonic time since its socket was last empty. Both clocks are read before that read, and a timestamp outside the interval is ignored.
The estimator also drops a sample whose round trip is negative, since a peer of an earlier release can still report such a wait.

**Tests.** `InputTimestamps.*` and `ClockEstimatorQueueTest.IgnoresASampleWithANegativeRoundTrip`.

**Cost.** One more reading of the wall clock for each wakeup of a socket. A datagram that the kernel queues over 1 ms after stamping it may count as not having waited.
