# A publisher rejected its own input queue after a freeze

**Found by** the independent live test (model-run). After a stop of 12 s, `input_rejected` blamed the encoder, and seconds of the feed
vanished without a new epoch.

**Cause.** The rate limit refilled by the time of reading. The packet that marked the kernel's drops was among the rejected ones.

**Fix.** It refills by arrival time, and the mark passes to the next admitted packet.

**Test.** `SuccessionTest.InputThatWaitedDuringAStallIsWithinTheRateLimit`.

**Cost.** None.
