# Replay follows the chain, and only inserts

## Problem

The merger decided each handover again, from content and clocks, with 18 constants. Each fix exposed another case. On real processes it said
`complete` with 145 of 2,000 payloads repeated after a restart with a later copy, and 65 of 4,000 when both inputs reordered.

The invariant now: the [links](epoch-links.md) define a chain, which is returned whole. Each other saved packet is inserted, a duplicate, or named.
A wrong comparison can then add or name a packet, but can neither remove nor reorder one that aired.

## Options

| Option | Result |
|---|---|
| Keep patching the merger | Not tried again: the last fixes had caused about as many faults as they removed |
| Return only the chain | It omits outages, for which the spool exists |
| Align digests in a first pass, and fetch payloads in a second | Not built. It would save the side range's transfer and most of the window's memory, but archives read the overlap twice, and digests show neither PCRs nor other framing |
| One streaming stage per side range | Not built. Each stage holds its own 40 s, so a publisher that restarts every 2 s multiplies the memory |
| **One window, and one pure placement per side range** | Chosen. A quarter of the window is decided in each round |

For the order of two inputs' losses, a list of RTP numbers in the epoch's marks would grow by 66 entries a second at 2% loss and 35 Mbit/s.
The step from the previous packet fits into four unused bits of the media header and of the stored record, and old records read as unknown.

## Measurements

`feedrelay replay` to a file, from two local archives, on three shared cores. Three alternating runs each; every output equalled the source.

| Recording at 35 Mbit/s | | Merger (`7e57dec`) | Chain |
|---|---|---|---|
| 30 s of one publisher, 99,719 packets | Time | 0.39 to 0.43 s | 0.40 to 0.41 s |
| | Peak memory | 32 to 42 MB | 36 to 46 MB |
| 92 s, of which both publishers recorded about 58 s, 305,793 packets | Time | 2.55 to 2.86 s | 2.01 to 2.27 s |
| | CPU time | 1.87 to 2.06 s | 1.33 to 1.42 s |
| | Peak memory | 206 to 208 MB | 248 to 253 MB |

The window is 40 s instead of 10 s, which costs the memory. The code is not shorter: alignment, placement and assembly have about 1,500 lines, and the merger had 871.

## Where the first design was wrong

| First design | Fault | Now |
|---|---|---|
| Any payload that is unique in both windows is an anchor | A table can be unique by chance, and then matches across a break | A PCR with content, or two consecutive candidates |
| Any datagram with a PCR identifies a stream | Two multiplexers with one rate can write equal datagrams of a PCR and null packets | It must also hold audio or video |
| Insert only unique datagrams | A filled hole lacks its stuffing and tables | Recurring payloads are counted: each one in the chain stands for one of the side range |
| A loop has no anchors | Holes that the merger filled would stay | The nearest pass, with status 4 unless a link is exact |
| Of two children, the higher term wins | A publisher that returns in its epoch has two children that do not overlap, and both aired | The earliest child ends the segment. Terms decide only an overlap |
| A fill starts at a keyframe | That drops saved packets of the same stream | Only if it is cut out of an unmatched range. A standby records whether it has the same stream |

## Wrong guesses while building it

- Counting recurring payloads first used the chain's packets from before the side range, and dropped the last null packet of a fill.
- An offset that was learned from one publisher was applied to the next one's start, which named 12 packets that belonged into the break.
- A range that ends in a dropout of 0.6 s has no anchor after it. Only a test on real processes showed that; its 150 packets were named, with status 4.
- The lag of a later copy looked like a pause at an exact join, and made the dead parent's unsaved tail a gap.
- An exact link to an empty epoch hid the break before that epoch, so a tail of 13 packets was named. An independent model-run check found it, in one of 106 fault runs.
- Old epochs without a cut were first returned whole. A killed publisher's spool ends with packets that never aired, so 12 payloads came twice where `7e57dec` returned them once. The position of such a join is now derived from the two ends.
- The first 1,000 fresh seeds of the model failed 13 times: a swapped last packet, equal timestamps across a restart, and three overlapping epochs without links. The next 2,100 passed.

## Changed answers

A successor that repeated payloads live is now replayed as it aired; the merger removed up to 2 s of such copies, and a rewound file with them.
Adjacent losses without RTP numbers were ordered by arrival time, and now give status 4. An epoch whose spool never returns raises doubt until an
operator ends it, instead of for one hour. None of the 35 reproducers of venue and replay faults expected a guess that is now a signal.
