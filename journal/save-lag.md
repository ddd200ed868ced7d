# Packets saved more than 5 s late

`final-match.toml` sometimes failed on the save lag alone. Its three archives and 64 spools share one disk, and need 630 MiB/s.
The guess was write-back of the spools, and the planned remedy a ring file.

## Measurements

All on 32-core virtual machines, with the disk's counters and the blocked disk threads sampled every 1 or 2 s.

| Run | Disk | Longest save lag |
|---|---|---|
| Before, 40 subscriptions | Writes only the archives' three copies, at 1 ms a request | 1.5 s |
| Before, full size | The same | 1.4 s |
| Before, full size, first run on a new machine | At 30 s it falls to 320 to 390 MiB/s, at 33 to 114 ms a request | 12.2 s |
| After, full size, limited to 400 MiB/s from 26 s to 44 s | Below the 420 MiB/s of two copies | 16.5 s, first for packets stamped at 28 s |

Two more runs, one before and one after the change, were void: the machine lost over a fifth of its cores to its host, and
the live path collapsed. So there is no comparison of before and after on one slow disk.

The guess was wrong. Dirty memory stays at 450 MiB, because spool segments are removed before they are written back, so a ring
file would gain nothing here. The virtual disk itself slows down, probably when its host's cache is full. The product then made
it worse in two ways:

1. At a lag of 2 s all spools began to sync. 48 disk threads were blocked, and the archives took in a third of their rate or less.
2. All three copies competed equally, although saving needs two.

## Changes

| Change | Effect |
|---|---|
| A spool is not synced for packets that two archives have queued, up to a lag of 10 s | In the unit test, a lag above 3 s causes no sync |
| An archive whose writes take over 500 ms defers third copies and rebuilds | In the limited run, each archive took in about two thirds of the live packets |

In the limited run the archives' queues of 512 MiB were full after 8 s. Live packets were then dropped, and the spools synced
after all. A write took the whole queue, so a packet waited for up to two long writes.

## Priorities in the log

The simulated disk got a bandwidth that several file systems can share, and a latency per sync. The figures below are from
`final-match.toml` at a sixteenth of its rate (24 feeds, 348,602 packets, 4 subscriptions), in a build whose byte limits were
divided by 16 as well. Rates are given at full size, where two copies need 390 MiB/s. The disk is slow for 18 s, from 13 s
(during the archive's power loss and rebuild) or from 26 s (during the replays). One seed; no packet was lost in any run.

| Disk | From 13 s: before | After | From 26 s: before | After |
|---|---|---|---|---|
| Shared, 480 MiB/s | 5.2 s | 2.4 s | 12.6 s | 3.1 s |
| Shared, 400 MiB/s | 16.2 s | 4.2 s | 14.8 s | 4.1 s |
| Shared, 320 MiB/s | 18.7 s | 7.5 s | 17.6 s | 6.8 s |
| Separate, 300 ms a sync | 13.0 s | 2.7 s | | 1.8 s |
| Separate, 700 ms a sync | 20.3 s | 4.7 s | | 4.1 s |

"Before" is the same build with every change switched off. Its 14.8 s is close to the 16.5 s of the real run above. Its 13.0 s
is a possible cause of the lag on separate machines: beside its own sync, a commit waited for two of the manifest, one of the
index file and one of the directory.

The longest lag with one change left out, from an earlier version with the same design:

| Left out | 400 MiB/s from 13 s | From 26 s | 300 ms a sync |
|---|---|---|---|
| Nothing | 4.2 s | 4.0 s | 2.6 s |
| The write queue's priorities, with its limit of commits | 7.2 s | 8.4 s | 4.0 s |
| Only the limit of commits | 6.8 s | 10.5 s | 2.1 s |
| A queue of 1 GiB instead of 512 MiB | 4.2 s | 9.9 s | 2.6 s |
| Scrubbing pauses. It read 75 MB/s of the shared disk | 4.9 s | 6.1 s | 2.6 s |
| Reads for replay and rebuild are throttled | 5.3 s | 3.9 s | 2.6 s |
| Packets from spools are fetched and written ahead of background writes | 4.4 s | 4.0 s | 2.6 s |
| The manifest is written beside the commits | 4.1 s | 3.9 s | 3.5 s |
| The index file is synced beside the commits. No gain was measured | 4.3 s | 4.0 s | 2.4 s |

`archive-faults.toml`, scaled in the same way, with separate disks of 320 MiB/s or of 200 ms a sync during two different
periods, saved packets late in 4 runs of 4 before, and in none after.

### Real processes

One run each, with a limit on writes from the blkio cgroup. "Before" is the first release. No packet was lost in any run.

| Run | Saved packets | Before | After |
|---|---|---|---|
| 16 feeds, 4 subscriptions, 120 MiB/s throughout (480 at full size), on a busy machine | 1,434,538 | 38.8 s, 7.0 GiB written | 3.1 s, 5.1 GiB written |
| Full size, 400 MiB/s from 26 s to 44 s | 5,975,437 | 37.0 s, late from 15 s on | 26.1 s, while the live path collapsed |
| Full size, no limit, two runs | 5,975,437 | Not run | 5.8 s and 5.05 s |

The full-size runs were on one machine. It lost 100 to 120 CPU seconds to its host in the runs of 26.1 s and 5.8 s, which also
missed 12 million live packets each, and 7 in the run of 5.05 s, which missed none. Its disk's rate was not recorded. So
`final-match.toml` still fails there, and how much of that the hardware requires is unknown.

### What failed

- **Dropping third copies that are not due yet.** They may be unsaved, and then come back from the spool, behind the whole queue:
  9.5 s. Only saved packets are dropped.
- **A fixed limit of commits** cannot keep up with slow syncs, and none at all lets the third copy fall due during the others'
  long writes. The limit now follows the throughput. Its floor of 32 MiB gave 4.0 to 4.2 s, 16 MiB 3.9 to 4.1 s, and 64 MiB 4.8 to 4.9 s.
- **A limit in time instead of bytes** would also suit small networks on very slow disks. Three versions of it were worse, with up
  to 5.2 s at 400 MiB/s and 5.5 to 11.9 s at 700 ms a sync.
- **Counting a whole live stream as unsaved until its publisher reconnects** put a rebuild ahead of live packets.

### What remains

At 320 MiB/s the deficit of 18 s alone is about 4 s. A burst of replay reads can delay one commit by over a second before it is
throttled. A publisher needs about 3.4 s to reach an archive that restarted at once, which matters where there are only two.
