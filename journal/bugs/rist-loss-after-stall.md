# A RIST input did not count a long loss after a stall of `publish`

**Found by** a check of the overflow reports on loaded cores (model-run). After a stop of 4 s at 2,000 packets/s, 16,057 packets
were missing and `lost_packets` was 2,126.

**Cause.** A step of over 3,000 sequence numbers is a loss only if the elapsed time matches it. After a stall, librist releases
overdue packets at once, also those on both sides of a loss, so no time elapsed and the step counted as a restart.

**Fix.** The elapsed time is measured between due times, which follow the sender's timestamps and never pass the host's clock. They start 500 ms before it:
CI showed that a late first packet otherwise compressed the measured rate, in 6 of 120 runs on busy cores.

**Test.** `RistTest.AnInputCountsALongLossBetweenOverduePackets`.

**Cost.** None. The loss itself remains: librist discards what it has held for twice `buffer` (`receiver_output`).
