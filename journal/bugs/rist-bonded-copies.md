# A bonded RIST sender's late copies made an input lose and repeat packets

**Found by** a lead of the independent venue test (model-run).

**Symptom.** With two routes 0.8 to 1.5 s apart, or after a step of the timestamps by -2 s, up to 2,900 of 6,600 packets were missing and hundreds were published twice.

**Cause.** librist 0.2.7 stores a packet whose turn has passed, and releases it at the next hole. It also resets the flow, with all that it holds, if a late packet is the first of
a statistics interval (`receiver_enqueue`). After a step back of more than `buffer`, it takes every packet for late.

**Fix.** `RistReceiver` passes librist neither a second copy nor a packet whose turn has passed. The loss at such a step is open (`bug-rist-timestamp-step.md`).

**Test.** `RistTest.AnInputIgnoresTheCopiesOfReleasedPackets`.
