# A path that is asymmetric from the start shifts releases (open)

**Found by** the design of the [clock estimator](../clock.md). The independent live-delivery test (model-run) showed it on real processes.

**Symptom.** With 105 ms in one direction, 5 ms in the other and no synchronized clocks, 3,260 packets were 46 to 52 ms late.

**Cause.** With an offset `o` and one-way delays `a` and `b`, every exchange measures only `a + o` and `b - o`. For each `x` between `-b` and `a`,
the values `o + x`, `a - x` and `b + x` give the same messages at the same local times. The hosts therefore act alike in all of these cases,
whose correct release times span a round trip. Above a round trip of 40 ms, no protocol is within 20 ms in all of them.

**Fix.** None is possible without an outside time source. Where the kernels report NTP or PTP synchronization, their error bounds already limit the offset.
Unsynchronized wall clocks prove nothing, and [trusting them](../clock.md#a-direction-that-gets-shorter-and-a-queue-from-the-start) shifts releases on symmetric paths.

**Test.** `ClockEstimatorRouteTest.KnownFailureFindsTheOffsetOfAnInitiallyAsymmetricPath`, an expected failure.
