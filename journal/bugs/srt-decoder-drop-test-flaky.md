# The tests of an SRT decoder's drops failed on a loaded host

**Found by** a model-run tester: 4 to 6% of the runs under load counted 0 of 3 drops, also in 0.3.0.

**Cause.** A drop counts only if its acknowledgement takes the latency plus the least mean round trip
([why](srt-decoder-drops.md)). The tests lost their packets 400 ms after the handshake, with a margin of about 10 ms, so
scheduling delays in those 400 ms inflated the mean beyond it. With the forwarder delayed by 5 to 250 ms during that
time, 88 of 160 runs failed.

**Fix.** In the tests only. They send for 500 ms longer before the loss, and pause for 100 ms after it. The assertions
are the same, and `SrtDropEstimatorTest` checks the threshold in virtual time. None of 160 such runs fails.

**Remains.** If every round trip so far was slow, a drop is only in `possible_drops`.
