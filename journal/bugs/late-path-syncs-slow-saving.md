# Syncs for a late live path slow saving on a busy host

**Open, and a regression** of [the bound on a power loss](power-loss-after-kill.md). Found by full-size runs of `final-match`.

**Cause.** A spool syncs every 0.5 s while its live path is late. When a host is loaded, all 64 spools start to sync on the disk that the archives use too. That makes saving and the live paths later still. [save-lag.md](../save-lag.md) had found the same loop.

Each group ran alternately on one 32-core machine. The patch's rule was selected by an environment variable in one build.

| Code | Longest time until saved | Missed, of 199 million | Steal |
|---|---|---|---|
| `a05c8c93` | 2.9, 3.8 and 2.5 s | 320,949, 0 and 0 | Up to 0.1% |
| `ee1968cd` | 19.9, 14.9 and 23.1 s | 1,976,266, 0 and 0 | Up to 0.2% |
| | | | |
| `ee1968cd` | 32.2, 14.1 and 27.0 s | 15,126,648, 0 and 5,768,943 | 5.7, 0.1 and 1.0% |
| With the patch's rule | 34.2, 3.9 and 2.5 s | 25,451,195, 8,259 and 0 | 5.5, 0.2 and 0.1% |

Three runs of `6e13a68d` with 1.6 to 5.9% of steal took 26 to 30 s, and missed 3.9 to 28.4 million. On a machine with 60% of idle time, both `a05c8c93` and `ee1968cd` saved within 1.6 s. No run lost a saved packet.

**Unmerged fix.** [The patch](late-path-syncs-slow-saving.patch) syncs only for a live path that has stopped, as `a05c8c93` does. A power loss behind a late path then costs up to 3 s again, so `APowerLossWhileTheLivePathIsLateCostsAtMost600Milliseconds` has to become an expected failure. The patch as written has not been compiled or tested. A rule that keeps both would sync only when the network is late and the disk is not.

**Test.** Only `final-match` at full size on a loaded host shows it.
