# Archives confirmed copies that they did not have

**Found by** the independent storage test (model-run), in three forms.

| Trigger | Result |
|---|---|
| A disk seeded with `cp`, then power loss | 0 of 20,000 saved packets remained |
| An idle archive's disk dies before the second archive returns | 3,000 packets were `saved` with one copy |
| Segments are removed under a running archive | About 2,950 saved packets were lost with the other disk |

**Cause.** Reports came from the index in memory, however old, and recovery synced only the segments that it scanned.

**Fix.** Recovery syncs every segment and the manifest. A report counts a packet only if the disk has synced or returned it in the last 3 s, and since
its last failure. It lists older ones apart, and once another disk has them too, the publisher asks the archive to read them again. Checking for each known
kind of failure instead would have missed the next kind. An archive also lists its directory every few seconds, because scrubbing finds a removed file too late.

**Tests.** `SegmentLog.SyncsTheIndexedSegmentsThatWereCopiedIntoItsDirectory`, `SegmentLog.FindsARemovedOrTruncatedSegmentWithoutReadingIt`,
`DiskFailure.AnIdleArchiveWhoseDiskHasDiedIsNoCopy`, `DiskFailure.RemovedOrCorruptBlocksAreWrittenAgainBeforeTheyCount`.

**Cost.** One sync per segment at start-up. A backlog that one archive already has is read once more. A disk that dies without an error within 3 s of a
write still counts.
