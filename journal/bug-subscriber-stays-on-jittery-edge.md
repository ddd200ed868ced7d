# A subscriber stays on an edge whose link has heavy jitter (open)

**Found by** the independent test of the core (model-run).

**Symptom.** The link to the current edge gets up to 1.1 s of jitter per packet, 12 s after the same fault has ended on the other edge. In 2 of 24 faults, the subscriber missed 169 and 192 packets.

**Cause,** suspected. The earlier fault keeps the healthy edge suspect, so `may_share_last_mile_fault` rules it out until the margin is low.

No fix was tried, and it has no test.
