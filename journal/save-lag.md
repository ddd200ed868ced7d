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

## What remains

In the limited run the archives' queues of 512 MiB were full after 8 s. Live packets were then dropped, and the spools synced
after all. A write takes the whole queue, so a packet waits for up to two long writes, and no memory is freed in between.
Smaller writes, with congestion judged by the age of the queue, are the next thing to try.

A lag of 5.9 s on separate machines was not reproduced.
