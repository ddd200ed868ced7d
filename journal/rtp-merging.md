# Merging the legs of ST 2022-7

Two legs into one port shared one reorder buffer, which waits 30 ms, so legs 50 ms apart lost packets.

| Option | Verdict |
|---|---|
| Raise the reorder timeout to 450 ms | A late leg's packet keeps its arrival time, and those behind it are clamped to that: every loss would release 450 ms of packets late, as a burst |
| Stamp by the RTP timestamp | It is a media or transmission clock, depending on the sender, and drifts against the host's |
| Stamp everything by the later leg | Adds the skew to the delay, and shifts when that leg first appears |
| One reorder buffer for each leg, then a merge on the timeline of one leg | Chosen |

Duplicates give the skew. A leg is not used ahead of the reference until its skew is known: otherwise an earlier leg that
joins would flush 450 ms of packets at once. After 2 s of silence a leg may return by another route, so the survivor
becomes the reference and keeps its offset.

With an early leg that loses a tenth of its packets and then fails for 3 s, and a second leg 450 ms later, real processes
released every packet of an 8 s clip within 20 ms of the early leg's time plus the delay.

## Identical output

The header must follow from the packet alone. A new epoch numbers its packets from 0, and ffmpeg's RTP demuxer
(`rtp_parse_one_packet`) discards packets whose numbers lie up to 32,768 behind its own, whatever their SSRC. So a
new SSRC for each epoch, which RFC 3550 would allow, could turn a publisher's restart into a long outage. The top 16 bits of the epoch's ID are the
offset of its numbers, and a standby chooses them to continue its predecessor's. After a cold restart, running outputs
renumbered instead, and disagreed with any that started later.

| Option | Verdict |
|---|---|
| An offset in the epoch's description, set at acceptance | Adds bytes to every progress message, and a path from there to the output |
| Running outputs step forward until they meet the new numbers | Each step stalls a decoder's reorder queue |
| Keep the number in the spool | Fails when the publisher moves to another machine |
| The ingests name their last packet, and the publisher then chooses its ID | Chosen. Its first input waits one handshake, during which it could not be sent anyway, but is not spooled yet |

An output now follows any step forward, which costs a decoder one packet at most. Only a step back is renumbered.
