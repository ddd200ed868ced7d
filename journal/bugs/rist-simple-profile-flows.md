# RIST's simple profile mixed two senders, and lost each run's first packet

**Found by** the independent connectors test (model-run). A second sender took a live feed over for 8 s, and was aired and
saved. Packet 0 of every run was missing at an input and at a replay's decoder, and a restart of the encoder lost the input's
buffer uncounted.

**Cause.** librist 0.2.7 attaches every data peer of that profile to the flow of the first RTCP peer
(`rist_receiver_data_authenticate`), resets that flow when the SSRC changes, and uses a sender's first datagram only to
create its peer (`rist_peer_recv`).

**Fix.** `RistSimpleProxy` owns both ports. It wraps each SSRC's packets in the main profile's tunnel, from a loopback socket
of its own, and sends librist the two RTCP packets that open a session before the first data. An output sends its first
packet twice.

**Test.** `RistTest.ASimple*`.

**Cost.** One more loopback hop and thread. An RTP stream without RTCP is now accepted, and a sender whose RTCP has another
SSRC than its data gets no repair requests.
