# A RIST flow's first packets were lost without a count if `publish` stalled

**Found by** a check of the overflow reports (model-run).

**Symptom.** After a stall within the first `buffer` of a flow, its first packets were missing and `lost_packets` was 0.

**Cause.** librist discards what it has held for twice `buffer`. The input counted only the steps between released packets.

**Fix.** `RistReceiver` notes the first sequence number that librist gets, and the count starts there.

**Test.** `RistTest.AnInputCountsTheFirstPacketsOfAFlowThatAreLostInAStall`.
