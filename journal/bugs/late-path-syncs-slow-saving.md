# Syncs for a late live path slow saving on a busy host

**A regression** of [the bound on a power loss](power-loss-after-kill.md). Found by full-size runs of `final-match`.

**Cause.** A spool syncs every 0.5 s while its live path is late. When a host is loaded, all 64 spools start to sync on the disk that the archives use too. That makes saving and the live paths later still. [save-lag.md](../save-lag.md) had found the same loop.

Each group ran alternately on one 32-core machine. The rule of `a05c8c93`, which syncs only for a live path that has stopped, was selected by an environment variable in one build.

| Code | Longest time until saved | Missed, of 199 million | Steal |
|---|---|---|---|
| `a05c8c93` | 2.9, 3.8 and 2.5 s | 320,949, 0 and 0 | Up to 0.1% |
| `ee1968cd` | 19.9, 14.9 and 23.1 s | 1,976,266, 0 and 0 | Up to 0.2% |
| | | | |
| `ee1968cd` | 32.2, 14.1 and 27.0 s | 15,126,648, 0 and 5,768,943 | 5.7, 0.1 and 1.0% |
| With the earlier rule | 34.2, 3.9 and 2.5 s | 25,451,195, 8,259 and 0 | 5.5, 0.2 and 0.1% |

Three runs of `6e13a68d` with 1.6 to 5.9% of steal took 26 to 30 s, and missed 3.9 to 28.4 million. On a machine with 60% of idle time, both `a05c8c93` and `ee1968cd` saved within 1.6 s. No run lost a saved packet.

**Invariant.** The reaction to lateness must not consume the resource that is short. The spool measured lateness at the archives. Their reports are
up to 0.5 s old across an ocean even without a fault, and older when their disks are slow, so the syncs fed their own trigger.

**Attempt.** `bab3356c` synced for a live path that still advances only while the ingests lacked input of 0.5 s too. `c184f53a` then let fetches wait for a late live path again.
Alternately with the release, on a guest with a slower disk:

| Code | Longest time until saved | Publishers' CPU seconds | Share of time waiting for the disk | Steal |
|---|---|---|---|---|
| `a05c8c93` | 7.2, 10.7 and 4.1 s | 71, 82 and 76 | 6.1, 7.0 and 4.4% | 0, 1.4 and 1.9% |
| With both | 38.9, 19.3 and 20.7 s | 134, 124 and 119 | 12.9, 8.0 and 10.2% | 3.9, 0.1 and 0.7% |

The two were not measured one by one. From reading:

- The wait of fetches explains the 19 to 21 s. Packets from just before the gateways' crash are offered only at an age of 3 s, after an archive has failed. At 5 s they become backlog, which pauses for up to 15 s.
  The runs above that seemed to clear it did not contain it.
- The publishers' CPU time probably comes from two range sets that each poll built before it tested the cheap conditions.

**Rejected.** A bound on the share of time in syncs. A longer interval still writes every byte, and 64 spools with a twentieth each take as much of a disk as three archives.

**Resolution.** Both are reverted, and spools sync as in the release, which is the only rule that has saved in time at full size.
So a power loss while the live path is late again costs up to 3 s, and `APowerLossWhileTheLivePathIsLateCostsAtMost600Milliseconds` is an expected failure.

Two runs of `ce5d0695`, on another guest and without the release beside them, saved within 6.6 and 8.4 s, used 76 and 87 CPU seconds in the publishers, and missed 0 and 7,638
packets, at 0.1 and 3.2% of steal. That is the release's range on these guests, and **both still fail** the scenario's limit of 5 s. A third run's output was lost.

**Fixed for a spool on a disk of its own.** The loop needs a shared disk, and a publisher can see that: archives report their disk IDs. A late live path causes a sync every 0.5 s only if no archive has
reported the spool's disk, and that disk is known. In a network of loopback addresses, archives salt the IDs with their names, so they still count as separate copies and a publisher still recognizes its disk.
So runs on one machine, and simulations, sync exactly as before. The cheap conditions come first. This was not run at full size.

**Cost.** Up to two syncs a second on the venue's own disk while archives report over 0.5 s late. Many publishers on one disk without an archive each do that. They already synced every second from a lag of 2 s.

**Tests.** `SpoolFiles.APowerLossWhileTheLivePathIsLateCostsAtMost600Milliseconds` passes. `APowerLossCostsAtMost600MillisecondsOnTheDiskOfAnArchive` is expected to fail.
