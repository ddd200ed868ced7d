# How finely `subscribe` keeps the input's spacing

An evenly spaced feed of 27.5 Mbit/s has a packet every 380 µs. With packets grouped by 1 ms, `subscribe` woke 760 times a
second and took 6.6% of a core: about 87 µs per wake-up. A third of the profile was in the kernel's task switch and
wake-up paths, and no function of ours had more than 1.3%. So the number of wake-ups is what there is to tune.

`bench/run.sh compare_peers --only granularity`, on a shared 32-vCPU guest:

| Granularity | CPU, % of a core | Spread of delay (99%), ms | Missed of checked |
|---|---|---|---|
| 0 ms | 11.0 / 10.1 / 9.7 | 0.3 / 0.6 / 0.8 | 0 of 86,196 |
| 1 ms | 5.5 / 4.3 / 4.2 | 1.2 / 1.7 / 1.6 | 0 of 86,196 |
| 2 ms | 4.3 / 3.9 / 3.7 | 2.2 / 2.4 / 2.5 | 0 of 86,196 |
| 4 ms | 3.2 / 3.3 / 3.3 | 4.2 / 4.4 / 4.3 | 0 of 86,196 |
| 8 ms | 2.4 / 2.5 / 2.5 | 8.1 / 8.3 / 8.2 | 0 of 86,196 |

The default is 2 ms. It costs under half of the cheaper peer and spreads the delay less than either. At 4 ms the grouping
alone would use most of a 5 ms budget for release error. The aim of well under 3% of a core is not met on this host: even
8 ms leaves over 2%.

A loop that only sleeps and sends six datagrams every 2.3 ms shows the floor. Two rounds, with all of these running at once:

| | CPU, % of a core | Spread, ms |
|---|---|---|
| That loop | 3.5 / 3.6 | |
| The same with a connected socket; with `nanosleep` too | 3.5 / 3.4; 3.5 / 3.4 | |
| `subscribe` at 2 ms | 5.1 / 5.2 | 2.2 |
| At 2.5 ms | 4.5 / 4.7 | 2.7 |
| At 3 ms | 4.1 / 4.3 | 3.2 |
| librist | 11.7 / 11.5 | 5.4 / 5.6 |
| libsrt | 17.2 / 16.9 | 2.4 / 2.7 |

So 30% of librist is the least that this spacing allows, and `subscribe` is at 44%. A faster cipher and one copy less made no
measurable difference. The default stays, because any coarser one spreads the delay more than libsrt does.

`SO_TXTIME` would pace without wake-ups, but needs the `fq` or `etf` qdisc, and gives a GSO batch one time. Not built.

## Wrong turns

- The first figure, 2.7% at 1 ms, was taken while the host was saturated. With idle vCPUs the same code took 7.4%,
  presumably because waking a halted vCPU is what costs. Only figures from one round are comparable.
- The SRT input woke for each message and took 86% of a core at 35 Mbit/s. Waiting at least 1 ms per pass, and taking the
  timestamp from libsrt's due time, made that about a quarter.
- Running the comparison under `SCHED_RR` did not escape the host's other load (average up to 158). The peers' receivers
  took 23% of a core, and their chains missed hundreds or thousands of packets at every delay. Those rounds were discarded.
- One sender process for 30 receivers missed half of the packets with libsrt and 95% with librist. The benchmark now
  uses three.
