# Each pause of a sparse feed was a `venue` gap

**Found by** a model-run tester of the dashboard: feeds of 0.04 Mbit/s had 98 gaps in 48 s, with nothing missed.

**Cause.** The reporter took `source_silent` for a lack of packets. That event only says that none came for 500 ms, which is two packets at that rate.

**Fix.** A silence is a gap only if packets were to be expected in it: it has to exceed eight mean intervals of the last 32 packets. Above 16 packets a second, 500 ms is longer, so nothing changes. The gap still starts at the last release, and the event is unchanged.

The declared bitrate was rejected as the measure, because it is only a maximum.

**Tests.** `ThePausesOfASparseFeedAreNoGaps`, `ThePauseOfADenseFeedIsAGapFromItsLastRelease`.

**Cost.** The outage of a sparse feed's encoder is recorded later, after 2 s at 0.04 Mbit/s, and a shorter one not at all.
