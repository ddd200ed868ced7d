# Loss on all last miles was taken for a full uplink

**Found by** the independent review of the uplink meter, and by new seeds of `ruined-access-recovers.toml` (model-run).

**How it showed.** With 50% loss at every site, an edge cut its limit from 590 to 40 Mbit/s and suspended three quarters of its subscriptions, in a fifth of the seeds.

**Cause.** Links that are sent almost nothing report almost no loss, which counted as the experiment's success. So did a window with fewer than four sites.

**Fix.** A full uplink delivers the same rate after each cut, so an experiment whose throughput falls by 30% is refuted. One with too few sites has no result. Both lift the limit.
Loss that began while the edge had fewer than four sites may be their own, so an experiment that seems to end it counts only if the loss returns without the limit.

**Tests.** `UplinkMeterTest.LossWhoseThroughputFalls…`, `AnExperimentThatLosesItsSites…`, `LossThatBeginsAtAFewSites…`, and the scenario, which passes 60 of 60 seeds.

**Policers.** A cut slows every link, so it ends the loss at policed sites too, and confirms the limit. Shedding then gives some of them their full rate again, and
their loss returns while the edge sends no more. That now lifts the limit for 20 s (`LossThatReturnsOnlyAtTheServedSitesLiftsAConfirmedLimit`).

The table counts seeds in which healthy subscriptions missed packets. The first column is `most-sites-policed.toml` with 40 holders, 60 subscriptions and 80% policed.
The second is `uplink-shortage.toml` with a further fall to 50 Mbit/s after 1.6 s. The third counts only the initial subscriptions of `optimistic-uplink-fast-surge.toml`.

| Rule | Policed, of 45 | Second fall, of 20 | Surge, of 30 |
|---|---|---|---|
| None | 4 | 14 | 4 |
| The loss returns after shedding, or the throughput falls below the experiment's highest | 0 | Not run | 8 |
| The loss returns after shedding, and began at a steady load | 1 | 19 | 5 |
| The same, and a site without loss was seen | 1 | Not run | 5 |
| The loss began at a steady load, and returns at only some sites (chosen) | 2 | 14 | 4 |

On 90 other seeds of the first column, the chosen rule reduced 16,993 missed packets in 7 seeds to 1,390 in 2.

The independent check of that rule (model-run) found that it lifted a true limit if 40% of the sites were policed during a real shortage. It now needs loss at three quarters of the
served sites (`LossAtLessThanHalfOfTheServedSitesKeeps…`). In 32 seeds of that case, healthy subscriptions miss 2,046 packets on average: 3,040 before, and 1,885 without the rule. 64 seeds of the first column are unchanged.

`uplink-shortage` with seed 1000000 showed a second false verdict: the uneven loss after a later cut lifted a limit that had stood for 6 s. Policers show at the first shedding, so the 2 s now count from a limit's
first cut (`UnevenLossLiftsNoLimit…`). That scenario fails 2 of 100 seeds and no longer 4, and the first column 3 of 64 and no longer 5.

**Still open.** Those misses (`expected_failures/some_seeds/policed-sites-during-shortage.toml`). The false `uplink_saturated` is fixed by [reference sites](../uplink-experiment.md).
