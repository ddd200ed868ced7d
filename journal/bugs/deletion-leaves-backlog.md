# `delete` reported success and left the selected part of a backlog

**Found by** the independent storage test, and again by the independent operator test (both model-run).

**How it showed.** `--to` lay in a hole that a running publisher had yet to save. The command printed "deleted", and about 600 of the 900 selected
packets were saved and served seconds later. Likewise, a publisher that was cut off restored 400 deleted payloads when its link returned.

**Cause.** An order named only sequence ranges, and those only of packets that an archive had held.

**Fix.** Reported packets that lie wholly in the range are deleted too. If a time lies among them, `delete` waits up to 5 s and then fails without deleting anything.

For unreported packets, the signed order carries the selection and each archive's clock. Every archive applies it to whatever it holds, then or later, and leaves such
packets out of its replies until it has. Refusing the command instead would block it for good after the loss of a publisher's host.

An order that outlives its command must not erase what is published afterwards:

| Danger | Rule |
|---|---|
| `--all`, or `--to` in the future | The order ends at the archives' clock readings |
| A publisher's clock is behind | That end is converted with the epoch's measured lead over the same archives. Without one, the leads that they have seen in its offers serve |
| A spool has unconfirmed timestamps | It is kept, as [a deletion of known packets](unconfirmed-time-pruned.md) keeps it |

The first conversion was wrong in three ways; see [bug-deletion-time-from-wrong-clock.md](deletion-time-from-wrong-clock.md).

**Tests.** `ReplayCompleteness.ADeletion*`, `AReplacedPublisherDoesNotRestoreDeletedPayloads`, and `DeletionScope.AppliesToPacketsThatAnArchiveSavedBeforeItGotTheOrder`.

**Cost.** Manifest version 4. The deleted part of a backlog is still uploaded and written once. Every confirmed `delete` stores an order, even if it finds nothing.

**Replaced** by [deletion-holds.md](../deletion-holds.md). A time among unsaved packets is no longer an error: the command erases the rest, holds those, and exits with 4.
