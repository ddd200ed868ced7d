# Replay repeated the input of a paused machine

**Found by** the independent test of the core (model-run).

**How it showed.** A publisher's machine was paused for 1 to 3.5 s, and then got that time's input in one burst. Replay repeated 16 to 200 payloads, and exited with 0.
It happened after a takeover, and with a paused standby that recorded.

**Cause.** A burst has one timestamp, so no single offset fits it. The merger took the nearest one, which is that of the burst's end, and found no copy of the earlier packets.

**Fix.** A match is followed back to the first payload that the two epochs share, and the offset is taken there. It then moves with each packet. Two lanes that were aligned, and whose heads
stay equal, are also compared at those heads, however far their timestamps have jumped. If each head seems to lie later in the other lane, neither match counts: in a burst, a table that
recurs seconds later has the expected time.

**Tests.** `RecurringPayloads.TheBurstOfAPausedPublisherIsReturnedOnce` and `AnEpochThatBeginsWithABurstIsReturnedOnce`.
