# A RIST output with `weight` omitted its first packet

**Found by** the independent client test (model-run).

**Symptom.** The decoder lacked the packet with the tables and the keyframe's start, and a replay was `complete`.

**Cause.** librist's balancing starts each peer with a count of 0, and selects none for the first packet.

**Fix.** `weight` has no effect. Each context has one peer, so there is nothing to balance.

**Test.** `RistTest.AnOutputWithAWeightSendsItsFirstPacket`.
