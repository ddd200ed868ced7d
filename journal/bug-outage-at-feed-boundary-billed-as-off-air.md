# An outage at a feed's start or end is billed as off air

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** A 6 s backbone cut as the feed starts, or a cut 4.5 s before its orderly end with a subscriber that exits before the repair, leaves 3.7 to 4.6 s missing with availability 1.

**Cause.** By reading: `add_off_air_windows` extends off air by 5 s when `gap_packets` is 0, and compares a slot time with the end's source time less 3 s.

**Not fixed.**
