# An edge found neither a shaper on its interface nor a cap on its egress

**Found by** model-run tests. Nobody was suspended, and every priority had gaps. The cap was a regression of the [probes](../uplink-experiment.md).

## A shaper

**Cause.** The kernel refuses the sends, so the sites lose nothing and no experiment starts. A blocked link waits for a timer outside the scheduler's queues, so it was no backlog either.

**Fix.** Once the kernel has kept most links in a backlog for 300 ms, the rate that it accepts is the uplink's measured limit. The scheduler then paces at that rate, and serves by deadline and rank.

**What failed.** Counting blocked links as a backlog without pacing: the timers' order decided who was served, so 12 of 12 simulations missed packets or named `cpu_saturated`.

| `shaper-on-edge` | Missed | Most suspended |
|---|---|---|
| Before, 12 seeds | 75,302 of 1,646,208 | Nobody |
| After, 24 seeds | 0 of 3,292,416 | Up to 46%, for a deficit of 26% |

Behind a real `tbf` at 150 Mbit/s with a load of 202, one run reported no gap outside suspensions, and suspended up to half. A shaper at 1.3 times the load suspended nobody in 24 seeds with aligned keyframes.

## A cap

**Cause.** An edge blamed its uplink only if probes to a gateway were lost, and those do not cross the cap.

**Fix.** If the probes arrive while nearly all sites lose packets, the experiment with reference sites decides. Two of them must recover and relapse. A site without loss prevents the experiment, so healthy sites are not paused for it.

| | False verdicts in `policed-sites-on-several-edges` | Missed behind a cap, of 3.2 million |
|---|---|---|
| Probes only | 0 of 20 | 19% |
| One reference site | 1 of 20 | 4,546 |
| One, with a second pass | 1 of 100 | 26,106 |
| **Two** | 0 of 150 | 6,006 |

**Cost.** While all sites of an edge are policed, it pauses some of them for the experiments, at intervals that double up to a minute. `LossThatTheProbesDoNotShareLimitsNothing` asserted that no such experiment runs, on a model that is identical to a cap. Three tests replace it: a cap is found, policers at all sites confirm nothing, and loss that one site in ten lacks limits nothing.

**Tests.** `regressions/shaper-on-edge.toml`, `regressions/egress-cap.toml` and those three.

**Still open.** Packets are missed until the cap is found. Drops by `fq_codel` look like a full uplink beyond the host.
