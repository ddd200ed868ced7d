# Replay was complete although a full spool had dropped packets

**Found by** the independent client test (model-run).

**Symptom.** The spool filled up in an outage, and the publisher was restarted before the uplink returned. Replay lacked 2,745 packets, with no gap and status 0.

**Cause.** The next publisher took the last spooled packet for the epoch's end.

**Fix.** While packets are not spooled, the bounds of the epoch are stored every 100 ms. A full disk takes no new contents, so they are the name of an empty file.

**Test.** `Saving.PacketsThatAFullSpoolDroppedBeforeARestartAreReplayedAsAGap`.

**Limit.** A disk that is read-only, or has no free inode, cannot record them.

A failed write of the bounds is now repeated, so they are stored if the disk recovers before the process exits. Otherwise no fix is possible: with a read-only disk and no archive in reach,
nothing outlives the process. `SpoolFiles.PacketsThatAReadOnlySpoolDroppedBeforeARestartAreReplayedAsAGap` is expected to fail.
