# A decoder truncated SRT messages above 1,316 bytes

**Found by** a model-run tester.

**Symptom.** With input of 1,472 bytes, a decoder lost 9.5% without a recorded gap.

**Cause.** Payloads were divided only at the `mss`. The handshake does not carry the receiver's payload size.

**Fix.** Outside groups they are divided at 1,316 bytes, as by `subscribe`.

**Test.** `SrtSenderTest.NoMessageExceedsTheDefaultPayloadSizeOfLiveMode`.

**Cost.** Payloads of 1,317 to 1,456 bytes take two packets.
