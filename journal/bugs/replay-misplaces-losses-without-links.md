# Two lossy recordings were merged wrongly at the ends of a fill

**Found by** fresh seeds of `ReplayModelTest`: 2 of about 7,500. Both have 2% loss in both inputs, and one input that arrives in batches of 0.5 s.

## Seed 71048: two saved payloads were only named as alternates

**Cause.** A window ended one packet before the fill, next to a loss, so the next window had no anchor. Windows avoid such ends, but a distant side range had marked every anchored packet of the chain as one that it lacks.
Release 0.3.0 has the same code, and passes the seed because its windows end elsewhere.

**Fix.** A side range marks only the packets that it spans. An anchor in an earlier window also permits matching single payloads.

**Test.** `ReplayAssembler.ADistantSideRangeDoesNotSeparateAFillFromItsAnchors`, and the seed.

## Seed 51250: two payloads were swapped

**Cause.** The fill's input lacked the chain's first packet after the break, and the chain lacked the second. The fill's end came from the time offset of one anchor, which in a batch differs from that of its neighbors.

**Fix.** Timestamps order two packets only if they do so for every offset of the aligned packets within 1 s.

**Test.** `ReplayAssembler.AFillEndsBeforeThePacketsThatJitterLeavesUnordered`, and the seed.

**Cost.** Without RTP numbers, a fill that lacks the chain's packet next to it can leave as much as the inputs' jitter `unordered`, with status 4.
