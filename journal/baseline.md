# Baseline

Commit `f922ff2` is the first on which `feedrelay-lab run scenarios/tournament.toml` passed. Later versions are measured
against it.

The figures are those of that one run, seed 1, on a 32-core AMD EPYC virtual machine with 125 GB, over loopback.
Compilers and simulations took about a third of the machine meanwhile, at a lower priority. Edges had one worker each
and gateways two; the load generator had 15 threads.

| Measure | Value |
|---|---|
| Packets | 155,656,613 owed, all on time, 0 missed |
| Delivered | 40.97 Gbit/s to 1,500 of 1,500 subscriptions |
| Release error | p50 0.83 ms, p99 2.18 ms, p99.99 5.22 ms, max 10.63 ms |
| Longest host stall | 9.8 ms |
| Answer to a request, all 1,500 at once | p50 643 ms, p99 1,044 ms, max 1,147 ms |
| First keyframe | p50 2,507 ms, max 2,520 ms |
| Backbone overhead | 1.087; worst 2 s 1.285 |
| Subscriptions per core | 312 for edges, 155 for all relays |

| Role | CPU seconds | Peak RSS of one process, MB |
|---|---|---|
| 64 publishers | 44.6 | 32 |
| 32 ingests | 45.1 | 68 |
| 6 gateways | 149.4 | 734 |
| 9 edges | 190.9 | 721 |
| 16 `subscribe` processes | 13.5 | 33 |
| Load generator | 198.0 | 1,681, with the emulator |
| Emulator | 59.8 | |

## Later versions

`bb6e056` against this commit on `tournament.toml`, alternately on an idle machine, three runs each. Every run missed 0 of
155,656,613 packets. The first baseline run competed with other guests for the host.

| | Baseline | `bb6e056` |
|---|---|---|
| Subscriptions per edge core | 283 / 344 / 340 | 377 / 388 / 386 |
| Subscriptions per relay core | 142 / 171 / 170 | 195 / 201 / 202 |
| CPU seconds of the whole machine | 868 / 765 / 768 | 632 / 613 / 607 |

On `low-delay.toml` the baseline missed 6.2, 3.7 and 11.0 million of about 30 million packets, and `83759c8` missed 7.2
million, 0 and 7.2 million. In the failed runs the ingests used twice their usual CPU time. [short-delay-cpu.md](short-delay-cpu.md) has the cause,
and [edge-ticks.md](edge-ticks.md) the later gains of edges.
