# Replay repeated bytes that a standby got in other datagrams

**Found by** the independent test of clients (model-run).

**Symptom.** One publisher got full datagrams, and the other a short one at each picture's end. After a takeover, replay repeated up to 2,135 MPEG-TS packets, and exited with 0.

**Cause.** The boundaries coincide in some pictures, which made the two epochs one stream. Elsewhere, the unaired datagrams counted as losses of the other input, and were returned too.

**Fix.** If a common payload is followed by the same bytes in datagrams of different sizes, the two epochs count as different streams until their datagrams are equal again for 0.5 s. Common payloads still align their timestamps.

**Cost.** Such epochs do not fill each other's losses of under 1 s.

**Test.** `StreamMerger.ReturnsTheSameBytesInOtherDatagramsOnce`.

**Open.** At a takeover at a keyframe, replay joins the epochs by timestamps and in whole datagrams. That repeated up to 106 MPEG-TS packets once, or omitted 3.
An exact join would have to split a datagram. `StreamMerger.RepeatsNoBytesAtATakeoverWithOtherDatagrams` is expected to fail.

## Regression: one split datagram ended the filling of holes

In the independent check of the fix (model-run), replay omitted 60 saved packets 6 s after the only split datagram, with status 0. `Relation::has_other_framing` was never cleared.
It is now cleared at equal heads, if the comparison that follows them spans 0.5 s and the epochs nowhere both have unshared payloads.

**Test.** `StreamMerger.FillsHolesAfterASplitDatagram`.

**Open.** Holes within about 2 s of a split datagram can stay unfilled. The comparison looks that far ahead because a loss can hide the start of other framing.
`StreamMerger.FillsAHoleShortlyBeforeASplitDatagram` is expected to fail.

**Since [the chain](../replay-chain.md) replaced the merger.** Other framing is matched by bytes, a fill ends at the next segment's first bytes, and a datagram across that point is named as `partial`. `ReplayAssembler.FillsAHoleShortlyBeforeASplitDatagram` and `RepeatsNoBytesAtATakeoverWithOtherDatagrams`.
