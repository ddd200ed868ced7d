# The cut of one SRT connection was billed although the receiver had another

**Found by** a model-run tester.

**How it showed.** When the edge returned after 15 s, the holder had a `network` gap of 15.2 s.

**Cause.** The edge's late final report added a disconnection, and the next connection ended that before the other one had been considered.

**Fix.** A disconnection that another connection covers is marked as such first.

**Test.** `ALateDisconnectionIsNoGapWhileTheReceiverHasAnotherConnection`.

**Cost.** None.
