# A holder's short fault is charged with a whole venue outage

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** A 1 s cut of the holder's link near the end of an 11.5 s venue cut gives `venue` 0 packets and `last_mile` about 1,900.

**Cause.** A blackout's packets are reported when it ends, and all went to the span of that moment. A holder's fault explained every loss for
3.5 s after it, and no venue event applied to `last_mile` or `host`.

**Fix.** A span says since when its missed packets were due, and a report divides them among the gaps of that time. A holder's fault that begins
and ends while no edge has the feed explains no later loss. A venue's failure overrides it for the slots that the venue could not have met.

**Test.** `FaultScheduleTest`, whose outages of the venue and the backbone contain a cut of the access link.

**Cost.** A byte per span in a report. Within one blackout, packets are divided by time and not counted one by one.
