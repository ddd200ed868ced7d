# A restarted archive forgot a longer previous delay

**Found by** reading the code.

**How it showed.** After `delay_ms` was lowered and an archive restarted, a replay could have a packet before subscribers that were still
approaching the new delay.

**Cause.** The previous delay was only in memory.

**Fix.** `ReplayEmbargo` stores the delay in force. An archive that starts with a lower one keeps the stored one for ten minutes. Inventories
carry it too, so an archive with a new disk adopts its peers' delay, and serves no client until one has answered or 3 s have passed. One whose peers are all down knows only its configuration.

**Test.** `SlotEmbargo.KeepsThePreviousDelayThroughARestartAndOnANewDiskAndThenForgetsIt`.

**Cost.** One 16-byte file in the data directory. After a restart with a lower delay, replays trail by the old delay for ten minutes.
