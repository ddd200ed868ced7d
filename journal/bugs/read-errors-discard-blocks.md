# Read errors discarded intact blocks

**Found by** the independent storage test (model-run), on an archive and on a spool.

**How it showed.** Four seconds of `EIO` on the only archive with a recording made replay return 0 of 3,000 saved packets. Deleting another
feed then unlinked the segment. The same errors made a publisher unlink a backlog of 6,000 packets.

**Cause.** The log treated an I/O error like a wrong checksum and dropped the index entry. A segment without entries counts as empty. Recovery had the
same mistake: it skipped a segment that it could not sync or read, and a spool removed it. The spool's epoch records were dropped after one failed read.

**Fix.** A block that fails is quarantined: it is not served or confirmed, and still refers to its segment. `LogMonitor` reads it again every
second, and reloads segments that were incomplete at start-up. Peers replace it after 5 s. A spool never gives up an unreadable packet. New alarms:
`read_failed` and `spool_unreadable`.

**Tests.** `ArchiveAndSpool/ReadFailure.*`, `DiskFailure.ReadErrors*`, `DiskFailure.BlocksThatStayUnreadableAreFetchedAgain`.

**Cost.** A permanently bad sector in a segment without an index keeps that file and the alarm until an operator removes the file.
