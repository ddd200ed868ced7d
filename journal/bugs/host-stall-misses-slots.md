# A stalled host misses slots, or sends late (open)

**Found by** the independent check on separate machines (model-run).

**Symptom.** A subscriber that does not run for 20 ms misses those slots. On stalling virtual machines, 1,639 of 1.2 billion packets were late
by up to 26 ms instead of being reported. The second symptom has not been reproduced.

**Cause.** A packet must leave within 20 ms of its slot. If the host runs no thread for that whole window, no program can send it on time.
The late packets fit a stall of the virtual CPU inside the send call, after the [deadline timer](../write-deadline.md) can prevent it.
The process cannot tell whether such a stall came before or after the packet left, and cannot recall the packet.

**Fix.** None for either. [A watchdog](../cpu-stalls.md) covers stalls of one core, and missed slots are now [attributed to the host](host-stall-blamed-on-network.md).
The gaps of a 1 Gbit/s feed, whose keyframes one release thread cannot write in 20 ms, are a limit of speed and have not been worked on.

**Tests.** `ReleaseBufferTest.KnownFailureReleasesEveryPacketThroughAHostStall`, an expected failure. No test can stall a CPU inside a system call.
