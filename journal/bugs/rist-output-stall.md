# A stall of `subscribe` disconnected its RIST decoder

**Found by** the independent connectors test (model-run). After a stop of 1.3 s, another 3.4 s were withheld until the next
keyframe, and billed as delivered.

**Cause.** The process's own stall counted as the decoder's silence. A calling input judged its sender in the same way.

**Fix.** `SilenceTimer` counts at most 50 ms between two checks. After stops of 1.3, 3 and 8 s, `ristreceiver` lacked exactly
the packets of the gaps.

**Test.** `RistTest.*KeepsItsDecoderOverItsOwnStall`.

**Cost.** A decoder that dies during a stall is noticed one timeout after it.
