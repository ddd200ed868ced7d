# A decoder that reconnected during a pause lost the first keyframe interval

**Found by** a model-run tester.

**Symptom.** Its departure and its return were reported with the first new packet, and 2 s were billed as `no_receiver`.

**Cause.** `Delivery` asked the output for its receivers only when packets were due, and followed one change at a time.

**Fix.** From the first release on, it also asks every 100 ms, and follows a departure and a return at once.

**Test.** `DeliveryTest.NoticesDuringAPauseThatItsReceiverLeavesAndReturns`.

**Cost.** Ten wake-ups per second for a feed that pauses.
