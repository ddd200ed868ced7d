# A freeze that began in an outage kept that outage's cause

**Found by** `feedrelay-lab sweep --billing`.

**How it showed.** A subscriber was frozen for 9 s, from the middle of an outage of its edges that lasted 3 s. The whole freeze was billed as `network` and `last_mile`.

**Cause.** A gap that follows releases starts at the last release. One that follows another gap started when its cause was noticed, which for a freeze is its end.

**Fix.** A span with the cause `host` starts at the reporter's last poll. No cost.

**Test.** `AFreezeDuringAnOutageIsTheHostsFromItsStart`.

**Still open.** Other causes are partly decided by time. `ACutThatOutlastsAnOutageOfTheEdgeIsTheHoldersFromThenOn` is expected to fail.
