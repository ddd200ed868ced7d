# SRT and RIST outputs send a few late packets after a suspension of `subscribe` (open)

**Found by** the independent check (model-run). In 30 stops of 500 ms at 1,000 packets/s, a decoder released late packets after 1
stop with a calling output, and after 6 (SRT) or 7 (RIST) with a listening one: 3 packets each time, on average.

**Cause.** The libraries' threads send what they had taken before the stop, and a listener's proxy forwards what waited in its
loopback socket. A decoder releases a late packet at once if it is the next in order.

**Tried for SRT.** Each message got the latency as its TTL. The drops are now counted (bug-srt-decoder-drops.md), and a calling output
then sent no late packet in 60 stops. But a decoder with `tlpktdrop=0` released nothing more after the first expired message: 2,189 of
26,000 packets. In libsrt 1.5.1, a drop request with a message number removes only packets that have arrived
(`CRcvBufferNew::dropMessage`), so that decoder waits at the hole forever. No socket option reveals the decoder's setting
(`m_bPeerTLPktDrop`). A listening output stayed late after 12 of 40 stops, through its proxy. The change was removed.

**RIST.** librist 0.2.7 has no TTL and no call that empties its queue, and `sender_send_data` sends without reading the clock.

**What could work** is a proxy in front of every output that reads the decoder's handshake and each packet's timestamp. It was not
built. RIST encrypts that timestamp, and dropping by time of passage instead would turn these late packets into uncounted losses.

**Test.** `test_an_srt_output_sends_no_old_packet_after_a_suspension` is expected to fail. RIST has no test.
