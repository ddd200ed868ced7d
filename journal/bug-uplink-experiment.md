# Loss on all last miles was taken for a full uplink

**Found by** the independent review of the uplink meter, and by new seeds of `ruined-access-recovers.toml` (model-run).

**How it showed.** With 50% loss at every site, an edge cut its limit from 590 to 40 Mbit/s and suspended three quarters of its subscriptions, in a fifth of the seeds.

**Cause.** Links that are sent almost nothing report almost no loss, which counted as the experiment's success. So did a window with fewer than four sites.

**Fix.** A full uplink delivers the same rate after each cut, so an experiment whose throughput falls by 30% is refuted. One with too few sites has no result. Both lift the limit.

**Tests.** `UplinkMeterTest.LossWhoseThroughputFalls…`, `AnExperimentThatLosesItsSites…`, and the scenario, of which 1 of 27 seeds still fails.

**Still open.** The experiment has no control group: loss that ends by itself just after a cut still confirms it.
