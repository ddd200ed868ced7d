# A venue's input from before its rights was aired and saved

**Found by** the independent test of admission (model-run).

**How it showed.** `publish` started 12 s before `--not-before`. Subscribers got the last 2 s of that input, and a replay all of it.

**Cause.** Ingests and archives compared their own clock with the grant, and never a packet's timestamp. The waiting publisher stamped and
spooled all input.

**Fix.** The publisher discards input that it would stamp before the start. Ingests drop packets with such a timestamp, and archives refuse
them. A publisher whose unverified clock is before the issue of its certificate keeps its input, because that clock is wrong.

**Tests.** `PublisherGrant.*`, `PublisherGateGrantTest.*` and `SavingRights.PacketsThatAreStampedBeforeTheGrantStayInTheSpool`.

**Cost.** A backlog from an earlier profile stays in the spool, with an alarm that says why, until the publisher runs with a grant that covers it.

A clock that is behind then cost granted input: [bug-slow-clock-discards-granted-input.md](slow-clock-discards-granted-input.md).
