# A slewed or suspended clock shifted releases permanently

**Found by** the independent core test (model-run).

**Symptom.** After a correction of 100 ms at 83,333 ppm, a subscriber released about 50 ms early for as long as it ran. On a publisher's host, that shifted all subscribers.

**Cause.** A window's round trip is the sum of its minima in both directions. They came from before and after the shift, and the false minimum stayed for the life of the connection.

**Fix.** A path saves its state while its windows are equal. A later window with that round trip and another midpoint shows a shift, and restores the state.
Only the saved round trip is passed on, because `SourceClock` keeps a minimum too.

**Test.** `ClockEstimatorShiftTest.RecoversFromASlewOrASuspend`.

**Still open.** Releases are off until a whole window has followed the shift (`KnownFailureFollowsAFastSlewAtOnce`). Deciding sooner would take a shorter route with a brief queue in the other
direction for a shift. A connection has no saved state in its first 6 s. `CLOCK_MONOTONIC_RAW` would avoid slews but not suspends, and was not tried.
