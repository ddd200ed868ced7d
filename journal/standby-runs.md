# Archives know of a standby before they know its epochs

**Problem.** A model-run test replayed ranges during faults, and again afterwards. In 4 of 76 runs a `complete` replay with empty `open_epochs` later had more
packets: up to 202. A standby has no epoch until it records, and it starts to record just when it is cut off. So the one fact that a replay needed, that this
process exists, was stored nowhere. The report said "cut off since its start", but most cases were standbys that had been in contact with all archives.

**Invariant.** Each process that any archive or ingest has heard as a standby is listed as open, from the time of its oldest unreported input, until its spool has
described all of its epochs.

| Option | Result |
|---|---|
| A flag "has had a standby" in the active epoch's marks | Nothing could ever clear it, so every paired feed would be in doubt |
| An empty epoch for each run | It needs no new record, but the timeline, the listing and deletion would all have to skip it, and it would use up the limit of 32,768 epochs for good |
| One record per spool, with a last start and a last stop | It compares two hosts' clocks, and an end is no longer final |
| **A record per run, 64 per feed** | Chosen. It only grows, so offers, inventories and listings merge in any order |

The standby reports its run in its own offers, and to the ingests, which pass it to the active publisher's offers. That second copy stops advancing at the standby's
first recording, because only its own offers prove that the archives know that epoch.

A run has two times. The standby may still save its history of 1.5 delays, so that time is in `open_epochs`. With that time alone, a replay up to the present would
be incomplete at every pause of the encoder, although a standby that has the ingests' view takes over if it has input in such a pause. So only a pause after the
end of its monitoring gives status 4.

**A second cause** came from reading: a standby's epoch that had ended, and whose packets were offered but not yet fetched, was not open either.

**Cost.** A standby that is killed and never restarted on its spool makes later ranges with a pause incomplete, as a killed active publisher does, until an operator ends its run.

## Other answers of the same kind

| Answer | Cause | Decision |
|---|---|---|
| An old recording repeats one payload | It looked like a standby's recording of one packet. Two reruns showed a takeover at a keyframe, 4 s after both inputs had ended: the matching packets had left the history, and the rest counted as another stream | An input that has ended stays the same stream. A keyframe takeover in the same stream is `estimated`. For old recordings, the search for an unrecorded join also covers keyframe cuts, and a successor that ends within its predecessor |
| Bytes repeat outside MPEG-TS | Only a datagram with a PCR was searched in the other framing | Two datagrams' bytes are searched, in both directions, and a shorter overlap from 16 bytes on |
| A `gap` that another input has filled | A hole was a gap by sequence numbers alone | `filled`, if the counts are equal and the chain's input has shown no loss, or by RTP numbers. Equal counts alone are no proof: at 1% loss in both inputs, about a tenth of the holes of 500 packets have them by chance (estimated) |
| A `fork` after an empty takeover | The link named an epoch that no archive knew | The link also names the grandparent. Naming only the grandparent would make a fork once the empty epoch's spool returns |
| Status 4 for two encoders with equal datagrams | One stream with alternating losses gives the same payloads | RTP numbers or continuity counters show that nothing was lost. Without them it stays `unordered` |
| `estimated` at the restart of a padded stream | The first null packets could be the predecessor's last ones | The tail has the last PCR, and a copy would continue it within 200 ms. Ignoring null packets would have made `new_stream` untrue |
| A pipe's start did not air | It was skipped by its time, like a network input | It airs after the predecessor's end, through the pacer of an earlier standby |
