# A restarted archive forgot a longer previous delay

**Found by** reading the code.

**How it showed.** After `delay_ms` was lowered and an archive restarted, a replay could have a packet before subscribers that were still
approaching the new delay.

**Cause.** The previous delay was only in memory.

**Fix.** `ReplayEmbargo` stores the delay in force. An archive that starts with a lower one keeps the stored one for ten minutes. An archive
with a new disk knows only its configuration.

**Test.** `SlotEmbargo.KeepsThePreviousDelayThroughARestartAndThenForgetsIt`.

**Cost.** One 16-byte file in the data directory. After a restart with a lower delay, replays trail by the old delay for ten minutes.
