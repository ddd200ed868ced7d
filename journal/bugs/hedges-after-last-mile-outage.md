# Hedges after an outage of the last mile made a site suspend feeds

**Found by** `ABlackoutIsNoShortageOfTheSite`, once [other standbys](failovers-multiply-copies.md) had redrawn its seed. Release 0.3.0 fails 10 of 100 seeds of it.

**Cause.** After a cut of the site's link, a standby was often heard a few milliseconds before the primary edge, and became a hedge. Both then sent the backlog of six of the eight feeds. The site counts only new bytes, so it measured 20 of its 31 Mbit/s, and suspended three feeds.

**Fix.** For half a delay after a feed resumes, a subscriber keeps no hedge beside an edge that delivers. It can still move.

| 450 simulated cuts of 3 s on links of 1.2 to 1.4 times the feeds' rate, 72.5 million packets | Failed | Missed | Suspended |
|---|---|---|---|
| Before | 15 | 2,787 | 145,015 |
| After | 7 | 1,618 | 5,320 |

**Test.** That one.
