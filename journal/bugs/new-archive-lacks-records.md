# A new archive disk got only 24 hours of delivery records

**Found by** reading, as a known issue. Replacing all archives by the guide lost every older billing record, with exit status 0 from `report`.

**Cause.** Archives got records only from their gateways, which keep one day in memory.

**Fix.** An archive that starts without a file of the current day copies the missing days from every other archive, through the gateways. It is
unhealthy meanwhile, which the guide's wait for `feedrelay status` covers, and its reports count as incomplete. Days before its newest file are not
copied, so an operator's deletion lasts.

**Test.** `FileCopierTest`, `test_an_archive_with_a_new_disk_gets_the_records_of_past_days`.

**Cost.** Each other archive sends its files once: about 10 MB a day for 1,500 subscriptions, at 36 kB per round trip.

**A source that had not answered** counted as having nothing, which two independent tests found (model-run). With the old archives' gateways down, the guide's
replacement lost every past record, and `report` exited with 0. Such a source is now pending too. Only an archive that has files and reaches no gateway is exempt,
so that a backup can be read alone. Tests: `ANewDiskIsIncompleteUntilEveryArchiveHasAnswered`, `AnOldDiskIsIncompleteOnceTheNetworkIsKnownToRun`,
`test_an_archive_with_a_new_disk_fails_the_report_while_the_other_is_down`. Cost: if an archive starts without a file of the current day while all others are down,
`report` exits with 1 until they answer or leave `network.toml`.

**A restart of the whole network** on a later day then failed every report for some seconds, because each archive waited for the other. The reproducer of a monthly
report showed that. A pending copy now concerns only periods that begin before the archive's start, and archives that all answer are complete together
(`test_archives_that_have_yet_to_copy_from_each_other_are_complete_together`).
The first version exempted the whole current day, which gateways that have restarted lack too (found by the independent check of these fixes, model-run;
`ANewDiskIsIncompleteUntilItHasTheCurrentDayToo`).
