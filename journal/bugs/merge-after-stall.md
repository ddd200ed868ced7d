# After a stall of `publish`, a merge skipped packets that the later leg had delivered

**Found by** the independent test of the clients (model-run).

**How it showed.** One leg lost 1%, and the other was complete and 0.3 or 0.4 s later. Three stops of 0.3 or 0.9 s lost 4 to 9 packets in 7 of 16 runs.

**Cause.** A hole's deadline passed during the stall. If the merger then ran before the later leg's sockets were read, it gave the hole up.

**Fix.** After a stall, the legs get 10 ms to deliver, once for each hole. None of 16 runs loses a packet.

**Test.** `RtpMergerStallTest.*`.

**Cost.** The packets behind a hole that neither leg fills wait 10 ms longer after a stall.
