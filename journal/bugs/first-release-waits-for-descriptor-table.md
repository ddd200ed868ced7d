# A site with many feeds lost its first packets

**Found by** a model-run test: of 48 outputs with simultaneous keyframes, 21 reported `host_late` on a host that had not stalled, and started in the middle of the keyframe.

**Cause.** Each feed's thread opened two descriptors for its `WriteDeadline` at its first write. The late outputs all ran again at one instant, 46 ms after the others had started.
That fits a growing descriptor table, which in a process with threads waits for an RCU grace period. It was not traced in the kernel.

**Fix.** A thread opens them when it starts; no `host_late` remained. Independently, if a receiver's first packet is in a gap, the gap extends to the next keyframe.

**Test.** `WriteDeadline.OpensNoDescriptorInAPreparedThread`, `DeliveryTest.StartsAtTheNextKeyframeIfTheFirstOneIsLate` and the tests behind it.
