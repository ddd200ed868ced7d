# A partitioned standby retracted packets if its input returned before its network

**Found by** reading the fix of [bug-standby-dropout-retracts-packets.md](standby-dropout-retracts-packets.md).

**Symptom.** The standby and one ingest lost the encoder and the network. The input returned first, by more than the dropout's length or 1.25 s (half of the
delay). Subscribers missed up to one delay of packets. The recording had them.

**Cause.** The standby took over at its ingest with a cut before the dropout. It sees the same as after a failure of the publisher and the gateways before a pause of the encoder.

**Fix.** Only a gateway can tell the two apart, and nothing airs without one. Ingests now tell a standby whether they have a gateway. A standby whose copy of the
stream paused when the active publisher fell silent waits until they have had one for 0.4 s. It records its input meanwhile.

**Test.** `IsolatedStandbyTest`.

**Cost.** If the publisher and all gateways fail at a pause of the encoder, the takeover comes 0.4 s after a gateway's return. After an outage of over a delay,
subscribers then report most of it only as `signal_lost`, and the recording has it. `PublishReply` has one more byte.

**Still open.** A standby with another stream takes over at its isolated ingest, because it cannot record while it waits.
`StandbyTest.APartitionedStandbyWithAnotherStreamRetractsNoPacket` is expected to fail.

The independent check of this fix (model-run) measured its cost. If the active publisher dies at a pause of the encoder while all gateways stall for 2.15 s, the wait for a gateway costs 6 to 12 live packets.
They are reported as a gap, and saved. No fix was attempted. `GatewayWaitTest.ATakeoverAtAnEncoderPauseLosesNoPacket` is expected to fail.

In that test's network, outages of 1.775 to 2.2 s also cost 17 to 48 packets without a pause of the encoder, at 10 of 18 durations. That cause was not traced, and has no test.
The test uses a duration at which only the pause causes a loss.

**Fixed since** for another stream and for an earlier copy: those wait for a gateway too, and record meanwhile ([epoch-links.md](../epoch-links.md)).
