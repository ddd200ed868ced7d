# A RIST output fell behind above 210 Mbit/s with frame bursts

**Found by** a lead of the independent connector test (model-run). Of 25 bursts of 1,500 packets a second, half had left after 4 s,
and `dropped_packets` was 0.

**Cause.** librist's sender sends 101 packets and then waits 5 ms for the next write (`sender_pthread_protocol` in 0.2.7). The
signals of the writes during a send are lost.

**Fix.** The wait is 1 ms (`rist_jitter_max_set`). Bursts of 2,500 packets, which is 660 Mbit/s, then left at the feed's rate.

**Test.** `RistTest.ASenderPausesOnlyBrieflyWithinABurst`.

**Cost.** An idle sender wakes 1,000 times a second instead of 200.
