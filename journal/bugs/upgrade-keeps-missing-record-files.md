# An upgraded archive kept the holes that release 0.2.0 left in its record files

**Found by** the independent test of the operator's tools (model-run).

**How it shows.** Under 0.2.0, an archive is down for three days, including a match. After the upgrade it is healthy, and its `report` exits with 0 without the match.

**Cause.** Release 0.2.0 never copied files, and `FileCopier::add_sources` copied only from the newest file on.

**Fix.** The first copy of a directory begins with its oldest file. The marker `full-copy-started` is written after that copy's progress, so a restart at any point continues it.

**Cost.** An upgraded archive is unhealthy, and its reports count as incomplete, until it has read its peers' files at up to 3 MB/s. Files that an operator deleted between others return once.

**Limit.** Days before its oldest file cannot be told from those that an operator has deleted. [The limits](../../docs/delivery-records.md#limits) say how to request them.

**Tests.** `AnUpgradedArchiveGetsTheDaysOfAnEarlierOutage` and `TheCopyAfterAnUpgradeOutlastsRestarts`.
