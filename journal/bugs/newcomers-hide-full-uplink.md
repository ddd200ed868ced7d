# Newcomers hid a full uplink

**Found by** the independent review of the lab's checks (model-run): `optimistic-uplink.toml` had been deleted, and its variant with a surge of 2 s was never tested.

**How it showed.** With `uplink_mbps` five times too high, edges noticed the real rate two seconds after they had exceeded it, and existing subscribers missed packets.

**Cause.** Missing evidence counted as evidence of no loss. A newcomer has not reported yet, and then its loss is ignored, because a link that begins behind a full queue measures no queue
delay. In a surge such sites were over a quarter of all. So the common loss was 0, and the existing subscribers were classified as weak sites.

**Fix.** A site counts only if it has reported conclusively in the last second. The loss is a fraction of the reported packets, not of those sent.

| Seeds in which existing subscribers lose packets | Before | After |
|---|---|---|
| Surge of 12 s | 4 of 30 | 0 of 40 |
| Surge of 2 s | 29 of 30 | 0 of 40 |

**What failed.** Stopping admission at the first common loss suspended fewer newcomers (23 of 40 seeds failed instead of 35), but existing subscribers lost packets in 2 of 80.
Refuting an experiment by the throughput before its first cut also refuted real limits, in 13 of 60 seeds.

**Tests.** `UplinkMeterTest.SitesWithoutReports…`, `OverloadTest.SurgeOf12Seconds…`.

**Still open.** Newcomers that are accepted before the first loss are suspended, some before their first packet: `expected_failures/optimistic-uplink-fast-surge.toml`.
Until an edge exceeds its real rate, it observes exactly what an edge with a true `uplink_mbps` does, which has to admit 1,000 joins in 2 s. So only test traffic
ahead of the admissions could tell the two apart, and that would overflow the same queue. A later run of 30 seeds had losses at existing subscribers in 4.
