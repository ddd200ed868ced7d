# One lost packet stopped an SRT input with a small MSS

**Found by** a model-run test with `mss=1280`, where each message of 1,316 bytes is two packets. The input was reported as `silent` for good.

**Cause.** libsrt 1.5.1 skips up to the first packet that it holds. If that is no message's first part, or its last part is missing, `updateNonreadPos` never advances again.

| Option | Result |
|---|---|
| The stream API at the receiver | The handshake rejects a mismatch |
| A proxy that marks every packet as a whole message, and reassembly above libsrt | Would lose one message only. It needs a hop for every packet of every SRT input, in three modes, because the MSS is known only after the handshake. Not built |
| Close the connection | Chosen |

**Fix.** With an MSS below 1,500, a connection is closed if it has yielded no message for 100 ms while its buffer spans the latency and 100 ms more. What it held counts as lost, and the warning
names the packet size that fits. An output sends MPEG-TS in messages of one packet, so that its decoders cannot stop in this way.

**Test.** `SrtInput.AListenerContinuesAfterTheLossOfAPartOfAMessage`, the same for a caller, and `SrtOutput.SendsATransportStreamInMessagesThatFitASmallMss`.

**Cost.** Each such loss costs the latency, 100 ms and the reconnection. An encoder that does not reconnect, such as a plain ffmpeg, exits.
With one such loss per second at the default latency, a first timeout of 200 ms lost 450 to 452 of 1,800 messages.
