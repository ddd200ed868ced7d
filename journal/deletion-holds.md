# Deletion: signed ranges and holds

## Problem

An order used to carry its times and the archives' clocks, and each archive erased whatever arrived later within them. It converted the command's time to each epoch's clock,
and found copies by their distance from a cut. Six bug entries in this journal patch that. Four faults remained, two of which erased packets that nobody had selected:
after a reboot, an earlier spool with a right clock and a later one with a slow clock are the same files.

The broken invariant was that an irreversible act followed from an estimate. Now only a signed epoch and sequence range is erased. An estimate may withhold, which an operator can undo.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Late packets of a deleted time | Serve them; refuse `delete` while a spool is out; withhold them | Withhold. Serving exposes deleted content, and a destroyed host would block all deletions |
| Where a hold ends in an epoch | The command's wall time; a mark that the publisher sets when it hears of the order; monotonic clocks | Monotonic clocks, and else the wall time |
| A connected publisher | The same rule; an exempt range in the order | The range, from an offer that was sent after the survey began. Otherwise every `delete --all` of a live feed would leave the last 250 ms withheld |
| Which late packets are copies | Replay's alignment; distance from the cut; digests of the erased ends | 32 digests at each end |
| The wider hold | For all epochs; for side ranges | Side ranges, and only if another epoch had packets erased. A venue's outage beside a deleted range is then served without a second command |
| An operator's end of an epoch | Erase all sequence numbers from N; set the epoch's mark; change only listings | Listings. A host that is only cut off may go on airing that epoch, and marks cannot be taken back |
| Stored scopes | Holds; holds that exempt what is stored at the upgrade | The second. The earlier release had checked those packets and kept them |

**Monotonic clocks.** Each offer has the epoch's clock, and a lower bound of the archive's monotonic clock from its last report. The offer's arrival is an upper bound. The archive knows when
it got the order, so it can bound that moment in the epoch's timestamps from both sides, and it stores and replicates the bounds. A publisher's mark, the first design, proves nothing about
an epoch's first packets, which precede the first report, or about a later spool whose publisher has exited.

**Digests.** Replay's alignment needs both copies, and by `--resume` one is erased. Anchors among the kept packets leave the boundary open if the successor has a dropout beside it.
A tolerance on timestamps would decide that by a margin. The digests cost about 1.2 KB per order and epoch, and no archive erases by them.

## Wrong guesses

- The first version only shortened a hold. An existing test, with a publisher 8 s ahead, showed that its last 8 s before `delete --all` would be served. The upper bound was added for that.
- Bounds were derived only from offers after the order. A known epoch whose host then rebooted had 50 later packets withheld. The last offer before the order serves as well.
- An order that comes from a peer, from the manifest or from a repeated command may be old, so it gives only the bound that shortens a hold.

## Cost

A second command after a spool's late return, and status 4 while an epoch without an end overlaps. The operator decides the case that no clock can, from the dry run.
`delete` with a time reads up to 1,024 packets at each end, and waits for their slots. Deleted were `scoped_deletions`, `clock_corrections`, `unsaved_copy_search`, `deletion_rule` and three fields of the marks;
the new code is larger than those, because it adds `--resume`, `--release` and the end of an epoch.
