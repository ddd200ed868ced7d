# Seeding a directory that was not empty kept the archive from starting

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** After `cp -a PEER/. DATA_DIR`, as the guide suggests for an old disk, the archive exited with 1 at every start.

**Cause.** Every archive numbers its segments from 1, and recovery refused two segments with one number.

**Fix.** Recovery renames such a segment to a new number. Checksums depend only on the salt.

**Test.** `SegmentLog.OpensADirectoryWithTheSegmentsOfTwoLogs`.

**Cost.** Packets that both disks had are stored twice.
