# A site took its hypervisor's stalls for its own load

**Found by** [the run with 16 venues](../sixteen-venues-on-machines.md), where it cost about 80 of the 107 million missed packets.

**How it showed.** Sites that used a quarter of their cores suspended outputs 10,370 times as `receiver_saturated`, and lost about five times what the stalls cost.

**Cause.** [The first fix](site-suspends-for-foreign-stalls.md) let a stall count only while the cores were 85% busy *or stolen* in the last 250 ms. A long stall fills that sample by itself.
499 of the 532 machine-seconds with a suspension were over 70% busy or stolen. Of the time for which the cores ran, no second of any client was 90% busy, and 3 of 10,655 were over 80%.
The first fix's scenario stole only 14%.

**Fix.** The utilization is the busy share of the time for which the hypervisor has run the cores. A limit of the hypervisor that the feeds exceed leaves none of that idle, so it is still a shortage.
A sample lasts until the cores have run for half of an interval. The simulator uses the same meter.

| `site-with-most-time-stolen`, 307,982 packets | Missed | Suspended |
|---|---|---|
| Before | 18,831 | 87,550, in 80% of the subscriptions |
| After | 46,059 | 0 |

**Tests.** That scenario, and `GrantedTimeMeter.AHypervisorsStallsAreNoLoadButItsLimitIs`.

**Cost.** Under a hypervisor's limit of a third of the time, a shortage is seen 250 ms later. Edges still count stolen time as busy, where it only refuses newcomers.
