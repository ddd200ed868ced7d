# Three sweep seeds miss packets or save late (open)

**Found by** `feedrelay-lab sweep --first 5000000 --count 2000` (model-run).

**Symptom.** Each scenario of `generate SEED --reduce` also ran with seeds from 1000000 on.

| Seed | Failure | Faults at that time | Further seeds that fail |
|---|---|---|---|
| 5000763 | 88 packets missed | All paths are cut for 0.2 s, and then an edge is throttled | 0 of 60 |
| 5001622 | 15 packets missed | All paths are cut for 0.6 s, under 0.8 s after a join | 0 of 60 |
| 5001003 | None missed, but saving takes 6 s | One path loses 90%, an ingest pauses, and one of two uplinks is cut in reverse | 31 of 36 |

**Cause.** The first two have [different causes](sweep-seeds-miss-packets.md). The third is the [limit of four paths](uplink-pairs-exceed-path-limit.md).

**Fix.** None was attempted for the first two.

**Test.** `regressions/saving-late-beside-lossy-path.toml` covers the third, which is fixed. The others have no test: only one seed of each is known to fail, and a change of wire timing redraws it.
