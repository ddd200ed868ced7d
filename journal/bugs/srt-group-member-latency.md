# An SRT group skipped packets when a member returned with another latency

**Found by** a model-run tester, with libsrt 1.5.7.

**Symptom.** After `delay_ms` fell from 2,500 to 1,500, the restart of one edge cost a group 300 ms of packets. It then played 300 ms before the slots.

**Cause.** A member's latency is 30% of the delay at its call. libsrt adds each member's own latency to the timestamps, which were the same at all members.

**Fix.** An anchor carries the delay less the latency, so a member's timestamps offset its latency too.

**Test.** `SrtGroupTest.AMemberWithAnotherLatencyGivesAPayloadTheSameOutputTime`.

**Cost.** None. An anchor from a 0.3.0 edge lacks that field, so it is not corrected.
