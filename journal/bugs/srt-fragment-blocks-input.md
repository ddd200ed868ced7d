# One lost packet stopped an SRT input with a small MSS

**Found by** a model-run test with `mss=1280`, where each message of 1,316 bytes is two packets. The input was reported as `silent` for good.

**Cause.** libsrt 1.5.1 skips up to the first packet that it holds. If that is no message's first part, or its last part is missing, `updateNonreadPos` never advances again.

| Option | Result |
|---|---|
| The stream API at the receiver | The handshake rejects a mismatch |
| A proxy that marks every packet as a whole message, and reassembly above libsrt | Would lose one message only. It needs a hop for every packet of every SRT input, in three modes, because the MSS is known only after the handshake. Not built |
| Close the connection after 100 ms without a message | The first fix. Each loss cost the latency, 100 ms and a reconnection: 317 and 322 of 1,800 messages with one loss per connection. A plain ffmpeg exits |
| A drop request | libsrt ignores it for the buffer while `tlpktdrop` is on |
| Carry the flags in the top bits of the message number | Not built. It misreads a sender whose numbers do not start at 1 |
| Define `recvmsg`, and change the flags as libsrt reads a datagram | Chosen. It covers all three modes without a hop |

**Fix.** `srt_fragments.cpp` marks each fragment as a whole message, and keeps its flags in a bounded table. `SrtMessageJoiner` restores the messages, and
discards an incomplete one, which the next message's number then counts. FEC rebuilds a packet without its flags, so they are inferred from its size and its predecessor.
An output sends MPEG-TS in messages of one packet, so that its decoders cannot stop in this way.

**Test.** `SrtInput.AListenerContinuesAfterTheLossOfAPartOfAMessage` (first, middle and last part), the same for a caller, `SrtInput.JoinsAPartOfAMessageThatFecRebuilds` and
`SrtOutput.SendsATransportStreamInMessagesThatFitASmallMss`.

**Cost.** An ordinary encoder's datagrams are not changed. Each costs a test of its header and a look-up in an empty table, which was not timed. The fix depends on libsrt reading
with `recvmsg` into two vectors; the tests fail if that changes. A libsrt that is built with AES-GCM authenticates the header, and would reject the changed fragments.
