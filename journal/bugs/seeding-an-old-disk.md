# Seeding a directory that was not empty kept the archive from starting

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** After `cp -a PEER/. DATA_DIR`, as the guide suggests for an old disk, the archive exited with 1 at every start.

**Cause.** Every archive numbers its segments from 1, and recovery refused two segments with one number.

**Fix.** Recovery renames such a segment to a new number. Checksums depend only on the salt.

A later run of that test found that a deletion then freed only one of two equal blocks, because the index had no entry for the other. The index now lists such duplicates,
and frees each one with the last of its packets.

**Tests.** `SegmentLog.OpensADirectoryWithTheSegmentsOfTwoLogs` and `FreesBlocksThatTwoLogsBothHad`.

**Cost.** Packets that both disks had are stored twice.
