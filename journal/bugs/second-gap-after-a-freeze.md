# A report showed part of a gap as the whole

**Found by** CI: `test_a_frozen_subscriber_is_never_fine_and_is_found_by_keyboard` failed in one of two runs.

**How it showed.** After SIGCONT, the subscriber reported 1,342 packets as gaps, the last 73 of them 0.3 s later than the
others. The first report in which the gap was not `ongoing` had fewer. With 23 subscribers frozen for 5 to 7 s, and
`report` in a loop, that happened to 13 of 69. The cause was `host` every time, and the next report had the full count.

**Cause.** Without `--to`, a report ends at the moment of the command, and then waits up to 2 s for the records of all
regions. A gap that ended during this wait was cut at the report's end, with a share of its packets. But `ongoing` came
from the newer records, so the row claimed to be the whole gap. The first guess, a second cause for the later packets,
was wrong.

**Fix.** A gap that goes on at the end of such a report is `ongoing`. A report with `--to` is unchanged. No cost.

**Test.** `AGapThatEndsWhileTheReportWaitsForRecordsIsOngoing`. The end-to-end test is unchanged, and has since passed in one run on a busy host.

**Another failure of that run** was a race in `test_an_output_whose_receiver_leaves_is_an_outage`. It read the site's `/health`, a periodic sample, once, just after the gateway had shown the outage. It now waits for up to 1 s.

**A third failure** of the first test, on a busy host, timed out at "the lookup survives a reload". A stall had given the other holder a gap 2 s before the key press, so its link probably came first.
The test now waits again until only the frozen holder is listed. A model-run reviewer found its assertions unchanged.
