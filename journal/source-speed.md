# The CPU time of publishers and archives

## Problem

The goal was half the CPU time of 7e57dec for the publisher in `tournament` and for the archive in `final-match`. Both miss it.

All figures are thousandths of a core, model-run on three cores of a busy AMD EPYC guest, from three alternating rounds. The scenarios had
12 feeds, 12 subscriptions and no events, and the figures sum their 12 publishers or 3 archives. "Real `publish`" is one process that
saves an evenly paced UDP input of 35 Mbit/s. The same binary varied by up to 25% with the other load of the host, and real `publish` once by 80%.
None of these runs missed a packet, of 324,053 in `tournament`, about 348,700 in `final-match` and 26,595 of real `publish`.

| | 7e57dec | Afterwards | Ratio of medians |
|---|---|---|---|
| Archives in `final-match` | 324, 299, 308 | 191, 205, 181 | 0.62 |
| Publishers in `tournament` | 130, 129, 129 | 108, 101, 120 | 0.84 |
| Publishers in `final-match`, which save | 324, 301, 306 | 305, 330, 285 | 1.00 |
| Real `publish` | 106, 112, 114 | 67, 68, 73 | 0.61 |
| The lab's emulator in `tournament`, not changed for this | 91, 98, 106 | 101, 85, 103 | 1.03 |

These include [the relays' changes](relay-speed.md), which an archive's worker shares.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| A payload is hashed once, by CRC-64. Anchor lookups wait until a result is read, and are prefetched. The two fell from 14% of the profile to 4% | Publishers in `tournament` | 153, 148, 128 | 131, 125, 135 |
| The recorder retains encrypted packets by the batch, and decrypts each into its block once the order is known. Before, the pieces behind every repaired hole were copied together | Archives' worker and service threads | 274, 242, 232 | 190, 199, 183 |
| A commit is passed on in parts. Direct I/O goes through 4 MiB of huge pages, because pinning small pages took 20% of the thread | Archives' disk threads | 39, 36, 37 | 25, 26, 26 |
| While it only saves, the archive's service wakes every 15 ms and not every 3 | Archives' service threads | 93, 98, 87 | 68, 68, 68 |
| A single UDP input is read every 5 ms and not every 1, with a long delay | Real `publish` | 131, 73, 95 | 75, 56, 72 |

The second and third changes were timed in one binary, on separate threads. The longest save lag stayed at 0.7 to 0.8 s. The slower reads extend what a
SIGKILL can lose, of input that the live path has not carried either, from about 11 ms to 15.

## Why the rest stays

The guess was that per-packet work dominates a publisher. It does not: a feed has about 50 packets per frame, and each of about 95 wake-ups a
second starts with cold caches. A fifth of the profile is the wait itself, and another fifth is `sendmmsg`. Encryption, GMAC and the hash together are
under a tenth, and none of the publisher's own functions exceeds 2%. A publisher takes 3,400 ns per packet, against a roofline of about 400 for encrypting, authenticating and a copying send.

| Option | Result | Decision |
|---|---|---|
| Timers wait up to 25 ms for the next frame, unless a link is pacing | 70 wake-ups a second in place of 97; 95 and 105 against 117 and 113 (two rounds) | Dropped. It delays probes and progress messages on the one hop that has no other source, and gains nothing with a paced encoder |
| Also read the ingests' messages only at a frame | 50 wake-ups; 85 and 91 | Dropped. Repairs wait 10 ms longer on average, and a handover's times come from the arrival of replies |
| Reuse the spool's files, whose fresh pages and removal are about 13% of real `publish` | Not built | Recovery would have to tell old frames from damage, and released packets would stay on the disk |
| Write the spool by `pwritev`, without the copy | Kept, but no measurable gain. The copy was 4% of a thread that mostly pays for its wake-up and the page cache | |
| A cheaper emulator | Not built. 77% is in the kernel: about 13% copies, 12% waking itself and the receivers, and the rest is spread over each message's path. Its own largest costs are one copy (5%) and the flow lookup (2%) | Only fewer messages, or coarser link timing, would help |

An archive still moves each packet five times: out of the socket, into packet memory, through decryption, into its block, and into the aligned buffer.
Its worker, which is a relay's, is half of what remains.
