# Open: a partitioned standby retracts packets if its input returns before its network

**Found by** reading the fix of [bug-standby-dropout-retracts-packets.md](bug-standby-dropout-retracts-packets.md).

**Symptom.** The standby and one ingest lose the encoder and the network. The input returns first, by more than the dropout's length or 1.25 s (half of the
delay). Subscribers miss up to one delay of packets. The recording has them.

**Cause.** The standby takes over at its ingest with a cut before the dropout. It sees the same as after a failure of the publisher and the gateways before a pause of the encoder.

**Tried.** Waiting after the pause covers only a network that returns within that wait. The wait itself [lost packets](bug-crash-before-encoder-pause.md) after a real failure, so it was not extended.

**Test.** `StandbyDropoutTest.RetractsNoPacketIfTheInputReturnsLongBeforeTheNetwork` is expected to fail.
