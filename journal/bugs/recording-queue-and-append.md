# A recording's unwritten queue counted as released, and `--append` continued inside a TS packet

**Found by** the independent connectors test (model-run). Both were found by reading.

**Cause.** Up to 64 MiB count as released when they are queued. A full disk ends the file at any byte.

**Fix.** After a failure, the packets that are not written whole count as dropped. `--append` fills an incomplete last packet
up with 0xff, if the new data starts with whole packets.

The independent check of this fix (model-run) found that it padded 0.4% of intact M2TS recordings, whose timestamps had the value of
the sync byte. The search now begins at a multiple of the new data's packet size.

**Test.** `FileOutput.CountsThePacketsThatItNeverWrites`, `FileOutput.AppendsAtTheBoundaryOf*`.

**Cost.** 8 bytes for each queued packet. A failure at the exit is only in the subscriber's own `delivery_record`.
