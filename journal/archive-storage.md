# Archive storage

## Problem

An archive takes 64 feeds at 220 to 280 MB/s, must acknowledge within a few hundred milliseconds, and must restart in a time
that does not depend on how much it holds. In the lab, three archives and 64 spools share one disk.

## Layout

| Option | Syncs per second and archive | Deleting a feed |
|---|---|---|
| A log per feed (not built) | 640 at one commit per 100 ms | Remove files |
| **One log for all feeds** | 10, and up to 25 while it rebuilds | Punch holes; remove a segment when nothing refers to it |

The unit of checksum and index is a block of consecutive packets of one epoch. Live packets arrive with holes that are
repaired 150 ms or more later. Writing them as they come would cut each 100 ms of a feed into several blocks, so packets
behind a hole wait up to 400 ms. One index entry is 64 bytes, and covers about 350 KB at full rate.

Time and keyframe searches use per-block bounds, and then read the one block at each end. The first plan had the client
filter by timestamp; it was dropped because a deletion needs exact sequence numbers too.

## Disk interface

Jobs are plain blocking code against a `FileSystem`, run on disk threads. Recovery is therefore straight-line code, and the
simulated disk can kill a job between any two of its calls. A node polls for completions every millisecond while jobs are
outstanding, which spares every host a wake-up mechanism.

## What a crash test has to cover

- After SIGKILL, unsynced data is still readable. Recovery must sync what it scans before it acknowledges any of it.
- After a failed sync Linux marks the pages clean, so a retry succeeds without writing them. The writer cuts that tail off
  and starts a new segment; the packets come again from a peer.
- Resuming a scan at the next magic number accepts a block inside a payload. The header checksum covers the offset and a
  salt. The salt is in the file name, as is the version, so that no damaged header can hide a whole segment.
- A deletion frees space before it is recorded. In the other order, a full disk could never be emptied.

With syncs disabled, the log's crash test loses acknowledged packets in each of 5 seeds; with them, none in 200.

## The spool

It is the same log with buffered writes and 4 MiB segments, which are removed about a second later, before the kernel would
write them out. It is synced only while saving lags. That sync first ran on the write queue, where it would have held back
the writes that protect against SIGKILL during exactly the blackouts that need them; it now runs beside them.

## Replay speed

