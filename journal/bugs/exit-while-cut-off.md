# A subscriber that exited while it was cut off lost its last records

**Found by** reading, as a known limit.

**How it showed.** A holder restarts its subscriber during a cut of its access link. Up to one delay and a second of released packets were missing from the
totals, and the gap stayed `unreported` although the subscriber knew its cause.

**Cause.** The unacknowledged spans were only in memory.

**Fix.** Without a reachable edge, an exit stores them beside the profile. The next run with that certificate and feed repeats them until a gateway has
acknowledged them. The gateway dates them by a span that it already has, so a step of the subscriber's clock between the runs moves nothing. The file is
deleted at the exit of that run, because the thread that releases packets must not wait for a disk. Sending it twice changes no record.

**Tests.** `CutOffExitTest`, `test_the_next_run_sends_the_report_of_a_subscriber_that_exited_while_cut_off`.

**Cost.** One file of at most 100 kB for each such exit.

**Limits.** SIGKILL, or an exit within the link's failure timeout, still loses the spans. A holder that never subscribes again with that profile cannot send them.

**Later.** The file is now written each second while no edge is reachable or spans stay unacknowledged, under a lock that keeps other processes from ending the subscription. Test: `test_a_subscriber_that_is_killed_while_cut_off_loses_no_released_byte`.
