# An outage after a break adds a gap before it

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** A backbone cut as the second half starts gives the first half a false `network` gap of about 25 ms.

**Cause.** One span covered the break and the outage. Once it had missed packets, the time from the last release to the slot of the publisher's
declaration stopped counting as off air.

**Fix.** A subscriber closes its span at the end of an epoch of which it has missed packets. A span that lasts beyond a break has therefore missed
none before it.

**Test.** `FaultScheduleTest`, which checks each half of a match separately.

**Cost.** None.
