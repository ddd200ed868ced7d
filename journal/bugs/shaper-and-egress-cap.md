# An edge found neither a shaper on its interface nor a cap on its egress

**Found by** model-run tests. Nobody was suspended, and every priority had gaps. The cap was a regression of the [probes](../uplink-experiment.md).

## A shaper

**Cause.** The kernel refuses the sends, so the sites lose nothing and no experiment starts. A blocked link waits for a timer outside the scheduler's queues, so it was no backlog either.

**Fix.** Once the kernel has kept most links in a backlog for as long as their slack (300 ms under an existing limit), the rate that it accepts is the uplink's measured limit. The scheduler then paces at that rate, and serves by deadline and rank.

**What failed.** Counting blocked links as a backlog without pacing: the timers' order decided who was served, so 12 of 12 simulations missed packets or named `cpu_saturated`.

| `shaper-on-edge` | Missed | Most suspended |
|---|---|---|
| Before, 12 seeds | 75,302 of 1,646,208 | Nobody |
| After, 24 seeds | 0 of 3,292,416 | Up to 46%, for a deficit of 26% |

Behind a real `tbf` at 150 Mbit/s with a load of 202, one run reported no gap outside suspensions, and suspended up to half. A shaper at 1.3 times the load suspended nobody in 24 seeds with aligned keyframes.

**A regression of the first fix,** found by a model-run review. It took the limit after 300 ms, so a refusal of 1 s suspended everybody for 3 to 7 s. The delay covers such a refusal, and a limit outlasts its cause. With the present rule, refusals of 1 to 2 s suspend nobody in 64 runs. The table above is of the first fix. The present one fails 1 of 16 seeds, by a late resumption, and behind a shaper at a quarter of the load it misses 2,614 of 2.2 million packets in place of 761. Pacing only for 100 ms after each refusal passed the brief cases, and missed 1,500 packets a run behind a lasting shaper.

## A cap

**Cause.** An edge blamed its uplink only if probes to a gateway were lost, and those do not cross the cap.

**Fix.** If the probes arrive while nearly all sites lose packets, the experiment with reference sites decides. Two of them must recover and relapse. A site without loss prevents the experiment, so healthy sites are not paused for it.

| | False verdicts in `policed-sites-on-several-edges` | Missed behind a cap, of 3.2 million |
|---|---|---|
| Probes only | 0 of 20 | 19% |
| One reference site | 1 of 20 | 4,546 |
| One, with a second pass | 1 of 100 | 26,106 |
| **Two** | 0 of 150 | 6,006 |

**A regression of that fix,** found by the same review. Random loss at all sites, which repairs cover, started the experiment too, and its pauses cost packets in 43 of 48 simulations. The experiment now starts only when the sites' delivery has fallen 300 ms behind the feeds: 0 of 48. `egress-cap` then misses 22,651 of 5.2 million packets in 16 seeds, in place of 18,912 (a05c8c93: 868,074).

**Cost.** While all sites of an edge are policed, it pauses some of them for the experiments, at intervals that double up to a minute. `LossThatTheProbesDoNotShareLimitsNothing` asserted that no such experiment runs, on a model that is identical to a cap. Three tests replace it: a cap is found, policers at all sites confirm nothing, and loss that one site in ten lacks limits nothing.

**Tests.** `shaper-on-edge`, `brief-shaper`, `egress-cap` and `random-loss-at-all-sites` in `regressions/`, and those three.

**Still open.** Packets are missed until the cap is found. A cap that lasts only about 3 s costs packets through the experiment, where a05c8c93 lost none. Drops by `fq_codel` look like a full uplink beyond the host.
