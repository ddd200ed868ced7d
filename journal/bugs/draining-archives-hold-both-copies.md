# Two draining archives held both copies of a backlog

**Found by** the independent operator test (model-run).

**How it showed.** While a venue saved a backlog, both new archives said `caught_up` and lacked about 1,000 saved packets. Removing the
draining archives at that moment, as the guide permits, lost 1,024 packets in 1 of 15 runs.

**Cause.** A draining archive reported itself as a replica, so publishers gave it the backlog and counted its copy. Its peers copied that 1.5 s later.

**Fix.** The report says that the archive drains. A publisher prefers all others, and counts its copies only while fewer than two others answer.
The independent test of records (model-run) noticed that the end of an epoch still counted, without which a replay stays incomplete. The same rule now covers it.

**Tests.** `CatchUp.CopiesOnDrainingArchivesCountOnlyIfTooFewOthersRemain` and `TheEndOfAnEpochOnDrainingArchivesDoesNotCount`.

**Cost.** During a drain, saving is only as fast as the archives that remain.
