# Replay interleaved two constant-rate encoders

**Found by** the independent test of clients (model-run).

**Symptom.** After a takeover by a standby with another encoder, replay alternated between the two streams up to 998 times, omitted aired packets, and exited with 0.

| Cause | Fix |
|---|---|
| A null datagram of the successor was returned in place of an earlier one of the replaced epoch. The packets between the two timestamps then seemed to precede it, and were returned | It takes the earlier timestamp in that comparison |
| Four equal datagrams of audio or clock references proved the streams the same, although all video differed | The next 2 s must not conflict. Inputs of one stream both have unshared payloads between two common ones only where both have lost datagrams |

**Cost.** Two inputs that each lose about 40% of their datagrams count as different streams, and do not fill each other's holes.

**Limit.** An overlap with fewer than three conflicts still counts as one stream.

**Tests.** `StreamMerger.EqualStuffingDoesNotInterleaveTwoEncoders` and `EqualAudioDoesNotInterleaveTwoEncoders`.
