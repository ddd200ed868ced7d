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

### Locally

The first version spent about half of its 2.2 µs per packet at each end in OpenSSL's AES-GCM. Runs of 2 GB, on a machine
and a disk shared with other work:

| Change, each on top of the last | MB/s |
|---|---|
| First release | 551 to 677 |
| AES-GCM from intel-ipsec-mb | 802 to 930 |
| Replies encoded on the disk threads; trimming by one move | 853 to 907. No gain, because the next row's costs remained and blocks had grown to 690 KB |
| The expanded key is kept between datagrams (17% of both threads); fragments are prefetched (copying fell from 22% to 8%); the rate rises per 10 ms | 1,005 to 1,096 |
| Blocks of at most 500 KiB | 953 to 1,221 |

A fetch of 1.35 MB reads the whole blocks at its two ends, which is a quarter more with 343 KB blocks and half more with
690 KB. The sending thread now spends 41% of its 0.9 µs per packet in `sendmmsg` and 27% in AES-GCM. Merging adjacent fetches
into one read, and a second sending thread, are the next steps; neither was built.

The kept key first crashed: the library needs it aligned, and its header declares that only under a macro.

## Cost of saving

Cores used by 64 feeds (220 MB/s) and three archives in steady state, from `perf`. Old and new ran alternately; the third
old run collapsed ([bulk-rate-control.md](bulk-rate-control.md)). The new code also has the live path's changes of the same
time, and the rows' changes were not measured apart.

| Threads | Before, two runs | After, three runs | Changes |
|---|---|---|---|
| Publishers | 2.18 to 2.23 | 1.53 to 1.69 | No wake-up for a spool write's completion or for a lone acknowledgement; no confirmation of a third copy |
| Spool writers | 0.66 to 0.69 | 0.61 to 0.63 | `openat` |
| Archives' live input | 1.23 to 1.32 | 1.01 to 1.06 | Runs are reserved at their expected size, and the next record is prefetched |
| Archives' bulk threads | 0.66 to 0.74 | 0.38 to 0.43 | Whole runs are moved into the log; one wake-up per millisecond |
| Archives' disk threads | 0.28 to 0.34 | 0.17 to 0.20 | Commits are built in aligned memory |

Page faults were a smaller part than expected: 4.5% of the publishers' time, now 3%, about half of it in the lab's own record
and in packet memory, and at most 6% of an archive thread's, now at most 1.2%.

## Memory that grows with the recording

An archive had grown from 39 to 164 MB in 16 minutes, and a leak was suspected. One run with 64 feeds of 0.5 Mbit/s and three archives sampled one archive's anonymous memory beside its index:

| Seconds | Index entries | Memory |
|---|---|---|
| 20 | 12,592 | 25,888 KiB |
| 60 | 37,296 | 36,932 KiB |
| 80 | 49,670 | 39,572 KiB |
| 160 | 98,603 | 44,144 KiB |
| 300 | 184,407 | 50,756 KiB |

Until the first segment closes, its block summaries add to the growth. From then on it is 85 bytes per entry, of which 64 are the entry itself, at ten entries per feed and second.
That is 50 MB in 16 minutes. The manual's figure was per MB stored, which holds only at a tournament's bitrates. The rest is freed buffers, which the heap keeps on purpose, up to 256 MiB for each arena.
A second run had six feeds of 4 Mbit/s, a 150 ms ocean with 1% loss, and three archives. Anonymous memory in MiB:

| After | Seconds | The archive that serves replays | Another source of the rebuilds | A gateway |
|---|---|---|---|---|
| Recording | 186 | 41 | 39 | 13 |
| One replay | 189 | 72 | 39 | 13 |
| Eight more | 214 | 78 | 40 | 13 |
| A rebuild of the third archive | 244 | 116 | 102 | 13 |
| Another | 334 | 119 | 109 | 13 |
| 432 short subscriptions, half of them killed | 479 | 120 | 110 | 14 |
| More recording | 659 | 121 | 111 | 14 |

Under heaptrack, an archive that had served a rebuild had 91 MiB resident and 49 MB allocated: 29 MB of its disk threads' write buffers, 8 MB of packet memory, and smaller items.
The 49 MB of fetch replies at its peak were all freed. So nothing leaks, and only the index grows, until recordings are deleted. A gateway's ledger ends at 250,000 records.
