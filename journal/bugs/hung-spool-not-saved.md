# Packets in the memory of a hung spool were never saved

**Found by** the independent test of the core (model-run).

**How it showed.** With the spool's file system frozen and the live path down for 5 s, 732 packets stayed unsaved although all archives were reachable, and SIGTERM lost them.

**Cause.** Offers named only written packets, and fetches read only the disk. Saved packets also stayed in the write queue until it was full.

**Fix.** Queued packets are offered and served from memory, ahead of reads that may hang. While reads hang, only those are offered. Saved packets leave the queue.

**Tests.** `DiskFailure.AHungSpoolIsSavedFromMemoryWithoutALivePath`, `DiskFailure.SavedPacketsDoNotFillTheMemoryOfAHungSpool`.

**Cost.** None.
