# Loss on all last miles was taken for a full uplink

**Found by** the independent review of the uplink meter, and by new seeds of `ruined-access-recovers.toml` (model-run).

**How it showed.** With 50% loss at every site, an edge cut its limit from 590 to 40 Mbit/s and suspended three quarters of its subscriptions, in a fifth of the seeds.

**Cause.** Links that are sent almost nothing report almost no loss, which counted as the experiment's success. So did a window with fewer than four sites.

**Fix.** A full uplink delivers the same rate after each cut, so an experiment whose throughput falls by 30% is refuted. One with too few sites has no result. Both lift the limit.
Loss that began while the edge had fewer than four sites may be their own, so an experiment that seems to end it counts only if the loss returns without the limit.

**Tests.** `UplinkMeterTest.LossWhoseThroughputFalls…`, `AnExperimentThatLosesItsSites…`, `LossThatBeginsAtAFewSites…`, and the scenario, which passes 60 of 60 seeds.

**Still open.** The experiment has no control group: loss that begins at all sites and ends by itself just after a cut still confirms it. So do policers at over three quarters of
an edge's sites (`expected_failures/most-sites-policed.toml`; 3 of 30 seeds with 55% of a region's sites).
