# Tests that failed on a busy host

**Found by** a review of the checks (model-run), and confirmed under load.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `CpuThrottleTest.StoppingIdleThreadsTakesNothingFromTheBusyOne` | 0.056 to 0.068 cores in place of 0.10 ± 0.03, in 8 of 8 runs on a busy virtual machine | Waking a thread cost anything from 4 µs to more than 400 µs there. The throttle credits at most the median, by design, so the test measured the host | The throttle reads time and CPU clocks through `ThrottleTarget`. This test and `AnIdleThreadThatStartsToWorkIsCharged` run in virtual time, with tighter limits. Two tests of a real process remain |
| `test_a_frozen_subscriber_is_never_fine_and_is_found_by_keyboard` | 1,025 packets in the report's gap, 1,027 in the events | It left the host's short stalls out of the report, but not out of the events | It compares the exact totals of both |
| The RapidCheck properties | Not seen | New inputs in every run | `tests/support/property_seed.cpp` sets the seed |

**Cost.** None in the product. On a busy host, a node under `throttle_cpu` still gets less than its share, which makes a scenario harder.
