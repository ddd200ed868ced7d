# A misdated socket wait moved a feed's slots

**Found by** a model-run tester, who stepped a publisher's clock with libfaketime.

**Symptom.** In 2 of 5 runs, the second step of 0.5 s cost 176 packets. The 2.5 s before them were released 0.5 s late.

**Cause.** libfaketime steps the process's wall clock and not the kernel's receive timestamps, so the publisher reported socket waits of 1 s. The ingest subtracted them from
its clock samples. One wrong offset was the last one for the ending epoch, which then outlasted the slots of its successor. A real step shifts both clocks, but any peer can report such a wait.

**Fix.** A sample's waits count only if they fit in its round trip. There is no cost.

**Test.** `SocketWaitTest.AWaitThatExceedsTheRoundTripMovesNoSlot`.
