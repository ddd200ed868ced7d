# The next match joined as `estimated` if its publisher started before the encoder

**Found by** a model-run tester.

**Symptom.** An ordinary match began with `join: estimated`, although its content was new.

**Cause.** Subscribers enter an epoch by its heartbeats, and reported the join then. Within 30 s of its predecessor, a publisher decides the join only on its first input.

**Fix.** An `estimated` join is reported with the epoch's first packet or gap, with the flags of that time. So `epoch_changed` comes later for such a publisher without input.

**Tests.** `HandoverTest.TheJoinOfAPublisherThatStartsBeforeItsEncoderIsDecidedByItsFirstInput`, `DeliveryTest.AnEstimatedJoinWaitsForTheFirstPacketOfItsEpoch`.
