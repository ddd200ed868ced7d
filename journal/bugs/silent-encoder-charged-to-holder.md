# A silent encoder during another fault was charged to the holder or the network

**Found by** the independent clients test (model-run).

**How it shows.** An access cut of 22 s with 12 s of encoder silence in its middle is all `last_mile`.

**Cause.** A silence explains no missed packet, so it was ignored for every span with gap packets, although those were due before and after it.

**Fix.** A silence that is longer than the delay gets its slots in such a span, and none of the packets.

**Test.** `ASilentEncoderDuringAnotherFaultHasItsSlotsAndNoneOfTheMissedPackets`.

**Cost.** None.
