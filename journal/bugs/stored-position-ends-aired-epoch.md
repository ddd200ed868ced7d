# A stale position in the spool took an aired match out of the chain

**Found by** two model-run testers: after a venue's power loss, and with a spool that was restored from a backup.

**Symptom.** `replay --follow` returned 1 of 53,024 saved and aired packets, as `complete`.

**Cause.** If no ingest knew the previous publisher, the next link named the spool's last position as its parent's end. During a match `links.v1` has the epoch's first packet,
and the log that would correct it is not synced.

**Fix.** The position is a lower bound unless its own publisher has saved the epoch's end. A link then has no parent, and the spool's marks order the two epochs.
The file tells the cases apart without a new field: it keeps the entry of an unfinished last epoch. A file of 0.3.0 usually has that entry, which is the safe case.

| Rejected | Why |
|---|---|
| Syncing the position every second | It is still short by that second, and by any amount in a restored backup |
| A parent without an end | A replay client of 0.3.0 extends the parent to that end, and would report it all as a gap |

**Tests.** `SpoolFilesTest.ThePositionAfterAPowerLossStaysALowerBoundUntilAnotherEpochEnds`, `HandoverLinkTest.ALowerBoundInTheSpoolEndsNoEpoch`.

**Cost.** Such a join is `estimated`, also after more than 30 s.
