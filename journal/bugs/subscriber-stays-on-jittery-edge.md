# A subscriber stays too long on an edge whose link has heavy jitter

**Found by** the independent core test (model-run).

**How it showed.** The link to the serving edge got up to 1.1 s of jitter per packet, 12 s after the same fault on the other edge had ended. 2 of 24 such faults cost 169 and 192 packets at 3 Mbit/s.

**Suspected cause.** `may_share_last_mile_fault` holds the other edge's earlier fault against it until most of the margin is gone. That rule keeps subscribers with a bad line from opening their feed on one edge after another.

**Still open,** without an attempt. `EdgeFailoverTest.HeavyJitterOnOneEdgeAfterAnotherCostsNoPacket` is expected to fail. It misses far fewer packets, in about 1 of 20 seeds.
