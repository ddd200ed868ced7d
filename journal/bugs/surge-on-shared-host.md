# A surge filled a shared host, and the next path cut suspended half of the subscriptions

**Found by** the independent review of `full-surge.toml` (model-run): 89 to 110 million packets missed, 6 to 7 million of them by the subscriptions from before the surge.

**Cause.** Since a786e81 an edge admitted until its own worker was 90% utilized. On a host that several nodes share, a worker reaches that only when the host is full. Nothing was left
for the catch-up after a cut, and all nodes were late at once.

**Fix.** An edge that waits for cores admits newcomers only until they are 85% busy. Moves and resumptions may use the rest, and the host's load sheds nothing. An edge that needs less than an eighth
of a core ignores the host, so that other programs cannot close a small relay to newcomers. That exemption ends if the network's edges would need a whole core at this edge's rate, because hundreds of small
edges can fill a host too.

| A fifth of `full-surge.toml` on six cores | Served at the peak | Missed | Suspended |
|---|---|---|---|
| Before | 2,022 | 29 million | 72% |
| After | 1,455 | 0 | 0 |

**A second cause.** In one full-size run, the edges took 3,000 more subscriptions within 4 s of a dip in delivery, and then suspended 85% of all. The dip had made the host look idle, and each new estimate
divided the new load by a utilization that did not show its cost yet. On a host that has been over 65% busy, the means of the last 4 s now limit the room too.

**Tests.** `HostLoadMeter.ReportsTheHostOnly…`, `LoadShedderTest.ANearlyFullSharedHost…` and `ADipInTheLoad…`.

**Cost.** About a quarter fewer subscriptions are admitted on a shared host.

**Still open.** CPU room is measured, so subscriptions to a feed that is off the air count as nearly free.

If the host loses capacity after the surge, the edges suspend far more than that loss. With 40% of six cores taken away for 10 s, a fifth of `full-surge.toml` suspended 87%, 70% and 35% of its subscriptions.
Resuming them only within the host's room did not help (71%, 87% and 33%, with more missed packets in each pair of runs), and was not kept.

The host's limit and the pacing of the queue keep the host at 70% to 85%. The lab takes only 85% for saturation, so it reports the requests that time out meanwhile as `untrue_refusal`.
