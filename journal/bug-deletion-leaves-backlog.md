# `delete` reported success and left the selected part of a backlog

**Found by** the independent storage test (model-run).

**How it showed.** `--to` lay in a hole that a running publisher had yet to save. The command printed "deleted", and about 600 of the 900 selected
packets were saved and served seconds later.

**Cause.** A time counted as resolved once every packet that an archive had held was on one side of it. Unsaved packets were ignored.

**Fix.** The epoch's marks name the packets that are published and may still come from the spool. If a time lies among them, `delete` waits
up to 5 s and then fails without deleting anything. Reported packets that lie wholly in the range are deleted too, and leave the spool. An epoch
without a recorded end gives a warning: refusing would block the deletion for good after the loss of a publisher's host. `prune` deletes what is
certain, and its next run deletes the rest.

The independent operator test (model-run) then found that a replaced publisher restored 400 deleted payloads when its link returned, after a
deletion without a warning. Archives now also decline what was deleted from a seamless successor, and the warning covers replaced epochs.

**Not fixed.** Packets that no archive knew of at the deletion are otherwise still saved later, as the warning says.

**Tests.** `ReplayCompleteness.AReplacedPublisherDoesNotRestoreDeletedPayloads`, `ReplayCompleteness.ADeletionFailsIfItsTimeLiesAmongUnsavedPackets` and `ADeletionIncludesOfferedPackets`.
