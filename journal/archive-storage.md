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

| Change | Result |
|---|---|
| First version, local | 475 to 483 MB/s, at a load average of 60 |
| `memcpy` in place of `std::ranges::copy` for fragments, and glibc keeps freed megabyte buffers | 641 to 911 MB/s, at a load of 20 to 50; the two changes and the load were not separated |
| A window of 32 requests (44 MB), at 150 ms and 3% loss, 250 MB | 43 to 46 MB/s |
| A window of 64 requests | 52 to 63 MB/s; 95 to 108 MB/s for 1 GB |

The window was first sized for one round trip. But a reply of 1,050 datagrams is complete only after its last
retransmission, about four round trips after the request, and the output is in order.

Locally, the first version spent about half of its 2.2 µs per packet at each end in OpenSSL's AES-GCM.
Half of the disk's read speed is therefore reached only in the best runs. Reaching it reliably needs
several bulk threads per archive, or one encryption per reply; neither was built.
