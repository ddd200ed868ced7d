# A slewed or suspended clock shifted releases permanently

**Found by** the independent core test (model-run).

**Symptom.** After a correction of 100 ms at 83,333 ppm, a subscriber released about 50 ms early for as long as it ran. On a publisher's host, that shifted all subscribers.

**Cause.** A window's round trip is the sum of its minima in both directions. They came from before and after the shift, and the false minimum stayed for the life of the connection.

**Tried, and undone** (`a188bdc`). A path saved its state while its windows were equal, and restored it after a window with that round trip and another midpoint.
Releases recovered about 7 s after the shift. But the independent network test (model-run) found two new permanent shifts of 25 to 53 ms, with correct clocks:

| Trigger | Cause |
|---|---|
| A shorter route, and then a temporary delay of the other direction | The samples are those of a clock shift |
| A shorter route with 8 ms of jitter | Only the saved round trip was passed on, since `SourceClock` keeps a minimum too. That followed the later small changes as drift |

**Fix.** The affected host has evidence that the samples lack. `read_monotonic_clock` now follows `CLOCK_MONOTONIC` only within 500 ppm of
`CLOCK_MONOTONIC_RAW`, and adds what `CLOCK_BOOTTIME` has counted of a suspend. The estimator is unchanged. On real processes, corrections of 0.1 s at a
subscriber and of 1 s and -0.5 s at the publisher now leave all releases within 7 ms. A suspend of 0.3 s costs only the slots that it covers.

| Rejected | Why |
|---|---|
| The raw clock alone | Timestamps would drift from a synchronized wall clock: at 50 ppm, a new epoch every 33 minutes |
| Catching up with `CLOCK_MONOTONIC` at 500 ppm | After a correction of 1 s, timestamps would drift for 33 minutes, with a new epoch every 200 s |

The clocks of two processes can now differ. The spool therefore stores its clock offsets relative to the kernel's clock, and librist gets its times on that one.

**Tests.** `SlewFilterTest`, `TentativeEpochsTest.StoredClockOffsetsReferToTheClockOfTheKernel`.

**Cost.** A fast slew of over 100 ms on a publisher's host starts epochs, as a step does. A smaller one stays in the timestamps. A publisher whose
oscillator is wrong by more than 500 ppm starts an epoch whenever the excess reaches 100 ms.

**Still open.** A pause of a virtual machine that stops all its clocks leaves no local evidence, and its samples are those of the route changes above.
`ClockEstimatorShiftTest.KnownFailureRecoversFromAFastSlew` shows the estimator's reaction.
