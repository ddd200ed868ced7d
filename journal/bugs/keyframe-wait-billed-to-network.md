# A subscriber that joined in an encoder's pause was billed to the network for its first keyframe

**Found by** a model-run tester.

**How it showed.** Three holders had 1.56 s of `network` each, without any fault.

**Cause.** The gap ended at the first poll with a complete feed, 9 to 93 ms into the air time. The wait for a keyframe takes its cause from that end.

**Fix.** The wait begins at the last poll with an incomplete feed. A first attempt dated it by the first packet that the subscriber held, and left the result unchanged.

**Test.** `TheWaitForAKeyframeIncludesTheFirstPacketAfterAPause`.

**Cost.** None.
