# An upgraded archive keeps the holes that release 0.2.0 left in its record files (open)

**Found by** the independent test of the operator's tools (model-run).

**How it shows.** Under 0.2.0, an archive is down for three days, including a match. After the upgrade it is healthy, and its `report` exits with 0 without the match.

**Cause.** Release 0.2.0 never copied files, and `FileCopier::add_sources` copies only from the newest file on.

**Attempt.** The repair after a full disk does not cover it, because these files are absent and not empty. A complete copy at the first start was considered and not implemented.
It would restore the files that an operator has deleted, and keep every upgraded archive unhealthy while it reads all files of all peers at 3 MB/s.

**Workaround.** Request that copy by hand, as [the limits](../docs/delivery-records.md#limits) describe.

**Test.** `AnUpgradedArchiveGetsTheDaysOfAnEarlierOutage` is expected to fail. It also checks the workaround.
