# A slewed or suspended clock shifts releases permanently (open)

**Found by** the independent core test (model-run).

**Symptom.** After a correction of 100 ms at 83,333 ppm, a subscriber released about 50 ms early for as long as it ran. On a publisher's host, that shifted all subscribers.

**Cause.** A window's round trip is the sum of its minima in both directions. They came from before and after the shift, and the false minimum stayed for the life of the connection.

**Tried, and undone** (`a188bdc`). A path saved its state while its windows were equal, and restored it after a window with that round trip and another midpoint.
Releases recovered about 7 s after the shift. But the independent network test (model-run) found two new permanent shifts of 25 to 53 ms, with correct clocks:

| Trigger | Cause |
|---|---|
| A shorter route, and then a temporary delay of the other direction | The samples are those of a clock shift |
| A shorter route with 8 ms of jitter | Only the saved round trip was passed on, since `SourceClock` keeps a minimum too. That followed the later small changes as drift |

A next attempt needs evidence beyond the samples, such as `CLOCK_MONOTONIC_RAW` and `CLOCK_BOOTTIME` on the affected host.

**Test.** `ClockEstimatorShiftTest.KnownFailureRecoversFromAFastSlew`.
