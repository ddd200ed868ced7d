# The upgrade changes some totals of release 0.2.0

**Found by** the independent test of the operator's tools (model-run).

**How it shows.** An encoder paused for 3 s, 4 s after its feed began. Release 0.2.0 reported a `venue` gap of 1.3 s. The same records now give 2.5 s, and as much less time off air.
Released packets, gap packets and time on air are equal.

**Cause.** Causes are assigned when the records are read. Release 0.2.0 counted up to 5 s after each break as off air, which
[was a bug](outage-at-feed-boundary-billed-as-off-air.md). Its fix also applies to stored records, and the new figure is nearer to the truth, so it stays.

**Not traced.** In one run, 0.7 s of a `host` gap at a feed's start became off air. A second run with that seed had no such gap.
