# Replay repeated bytes that a standby got in other datagrams

**Found by** the independent test of clients (model-run).

**Symptom.** One publisher got full datagrams, and the other a short one at each picture's end. After a takeover, replay repeated up to 2,135 MPEG-TS packets, and exited with 0.

**Cause.** The boundaries coincide in some pictures, which made the two epochs one stream. Elsewhere, the unaired datagrams counted as losses of the other input, and were returned too.

**Fix.** If a common payload is followed by the same bytes in datagrams of different sizes, the two epochs count as different streams from then on. Common payloads still align their timestamps.

**Cost.** Such epochs do not fill each other's losses of under 1 s.

**Test.** `StreamMerger.ReturnsTheSameBytesInOtherDatagramsOnce`.

**Open.** At a takeover at a keyframe, replay joins the epochs by timestamps and in whole datagrams. That repeated up to 106 MPEG-TS packets once, or omitted 3.
An exact join would have to split a datagram. `StreamMerger.RepeatsNoBytesAtATakeoverWithOtherDatagrams` is expected to fail.
