# Where the time goes in the surge

The main job at full size is `scenarios/site-surge.toml`: 64 feeds, 47 nodes, 1,500 subscriptions that grow to 15,000 in 30 s, then a path cut
and an edge crash. All of it ran on one otherwise idle guest with 32 AMD EPYC vCPUs (no AVX-512, Linux 6.18), and each node process counts as a machine.

```sh
bench/phases/time_phases.py scenarios/site-surge.toml --perf --symbols 20
```

The tool reads every thread's `schedstat` and `stat` twice a second, and `perf` divides the CPU time by activity.

## At `73aa9f17`

| Run | Admitted | Missed | Packets checked | Answer, ms: median / slowest 1% | First keyframe, ms | Release error, ms | Table below |
|---|---|---|---|---|---|---|---|
| 1 | 12,844 | 86,863 | 1,120,109,873 | 0 / 426 | 1,294 / 8,978 | 0.8 / 3.5 | Cores |
| 2 | 12,965 | 4,520 | 1,128,205,120 | 0 / 436 | 1,303 / 7,602 | 0.7 / 3.4 | Machines |
| 3 | 14,052 | 287,647 | 1,191,119,616 | | | | Activities |

The median answer takes no time, because most requests add an output to a feed that their site already receives.

### The limit

The job runs in real time, so it takes 52.5 s on any hardware that keeps up. What varies is the CPU time: **1,217 s in run 1, or 38 s of the whole
machine, against a limit of 287 s, or 9 s. That is 4.2 times the limit.**

| Work | Count | ns each | Measured with | CPU s |
|---|---|---|---|---|
| Send a datagram to a subscriber, and receive it | 506 million | 195 + 202 | `udp_roofline --zero-copy --read`, median of three | 201 |
| Compute and check its tag | 506 million | 9 + 14 | `connection_benchmark`, batches of 47 | 12 |
| Carry a packet to one edge per region: 7 hops, 4 of them through the emulator | 8.4 million × 11 | 397 | As in the first row | 37 |
| Encrypt and decrypt it once, and hash it in 3 edges and the load generator | 8.4 million | 2 × 177 + 4 × 1,010 | `connection_benchmark` | 37 |

The rooflines had the machine to themselves, warm caches and no wake-ups. The limit leaves out repairs, reports, handshakes and the check of the payloads.

### Machines

A node has finished a phase's work once its busiest thread has: the time that this thread ran or waited for a core. It slept for the rest of the phase.

| Phase | Length, s | Half of the nodes, s | 90% | Last | The last one, and why | Edges: half / last |
|---|---|---|---|---|---|---|
| Start-up, until 95% of a node's memory is touched | 7.4 in run 1 | 1.0 | 1.0 | 1.0 | None stands out at two samples a second. Run 1 was the first on its guest, and spent 53 CPU s in the kernel, mostly on the gateways' and edges' fresh memory | |
| Steady | 8 | 0.51 | 2.04 | 2.47 | A gateway, with more work: ran 2.02, waited 0.45 | 1.74 / 1.90 |
| Surge | 30 | 2.83 | 16.56 | 16.95 | An edge, with more work, and waiting for others: ran 9.92, waited 7.03 | 16.56 / 16.95 |
| Peak | 2 | 0.19 | 1.25 | 1.32 | An edge: ran 0.78, waited 0.54 | 1.26 / 1.32 |
| Faults | 10 | 0.93 | 6.36 | 8.09 | A sibling of the crashed edge, which took over its load: ran 4.99, waited 3.10 | 6.43 / 8.09 |

The median node is one of the 32 ingests. The nine edges are the slowest tenth, and they are within 5% of each other until the crash. So the only long tail is that of the fault.

### Cores

In user space / in the kernel / waiting for a core. Waiting for a disk or for memory was 1.7 cores during start-up, and below 0.05 afterwards.

| Role | Steady | Surge | Peak | Faults | At the peak, % in own code / cryptography / kernel |
|---|---|---|---|---|---|
| Publishers | 0.5 / 0.4 / 1.9 | 0.6 / 0.4 / 3.1 | 0.6 / 0.4 / 2.6 | 0.6 / 0.4 / 6.1 | 53 / 20 / 27 |
| Ingests | 0.4 / 0.3 / 1.2 | 0.4 / 0.3 / 1.7 | 0.5 / 0.3 / 1.5 | 0.5 / 0.4 / 3.2 | 35 / 19 / 46 |
| Gateways | 1.5 / 0.7 / 0.8 | 2.0 / 0.9 / 2.0 | 1.9 / 1.0 / 1.9 | 2.2 / 1.1 / 3.9 | 33 / 28 / 39 |
| Edges | 2.2 / 1.5 / 2.0 | 3.9 / 4.4 / 5.2 | 4.4 / 5.2 / 5.8 | 5.0 / 5.5 / 11.0 | 27 / 15 / 59 |
| `subscribe` processes | 0.2 / 0.1 / 0 | 0.3 / 0.3 / 0 | 0.2 / 0.6 / 0 | 0.3 / 0.6 / 0 | 15 / 19 / 67 |
| Load generator | 2.5 / 1.0 / 0 | 5.5 / 2.9 / 0 | 6.0 / 3.4 / 0 | 7.0 / 4.1 / 0 | 58 / 8 / 34 |
| Emulator | 0.2 / 0.7 / 0 | 0.2 / 0.7 / 0 | 0.2 / 0.8 / 0 | 0.3 / 0.8 / 0 | 25 / 0 / 75 |
| The lab's check of the `subscribe` processes | 0.1 / 0.1 / 0.1 | 0.1 / 0.4 / 0.3 | 0.1 / 0.6 / 0.4 | 0.1 / 0.6 / 0.7 | 19 / 0 / 81 |
| All | 7.5 / 4.7 / 6.0 | 13.0 / 10.3 / 12.4 | 13.9 / 12.2 / 12.3 | 16.0 / 13.4 / 25.0 | |

The kernel's time is nearly all sending in edges and `subscribe`, and receiving in the load generator and the lab.

### Conclusion

The machines are busy, so each needs less to do. Admission stops at about 26 of the 32 cores, and the crash takes the rest, so the whole surge needs about a fifth less
CPU time. Edges and the load generator take 73% of it.

## At `58eb2245`

After [the changes](surge-speed.md), on a guest of the same kind. The runs alternated with the same commit without them. The last column is the time that the host withheld from the vCPUs.

| Scenario | Changes | Admitted | Missed | Packets checked | Answer, ms: median / slowest 1% | First keyframe, ms | Release error, ms | CPU s | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|
| `site-surge` | Without | 13,309 | 114,763 | 1,152,482,804 | 0 / 463 | 1,335 / 16,384 | 0.6 / 2.8 | 1,178 | 13 |
| | With (Cores) | 14,950 | 808,139 | 1,226,151,271 | 0 / 434 | 1,540 / 4,719 | 0.6 / 2.6 | 1,100 | 1 |
| | Without | 12,825 | 582,658 | 1,121,278,465 | 0 / 389 | 1,311 / 13,107 | 0.6 / 2.7 | 1,153 | Up to 21 |
| | With (Machines) | 14,181 | 2,437,339 | 1,194,027,868 | 0 / 436 | 1,425 / 6,062 | 0.6 / 2.8 | 1,154 | 32 |
| | With, under `perf` (Activities) | 13,932 | 830,811 | 1,184,314,057 | 0 / 416 | 1,491 / 10,945 | 0.6 / 2.8 | 1,124 | 21 |
| `full-surge` | Without | 5,183 | 0 | 558,008,845 | 118 / 453 | 2,490 / 22,938 | 0.6 / 2.3 | 1,216 | Up to 21 |
| | With | 5,837 | 0 | 628,783,753 | 121 / 449 | 2,507 / 22,807 | 0.6 / 2.3 | 1,187 | 5 |

**`site-surge` still fails. It admits more, and misses more after its faults.** On a third guest, whose host withheld 168 to 719 s per run, both versions missed 43 to 546 million packets.

The limit of the second run, counted as above, is 308 s: 591 million datagrams at 399 + 23 ns, and a hash of 556 ns. **It took 3.6 times the limit.**

| Phase | Half of the nodes, s | 90% | Last | The last one, and why | Edges: half / last |
|---|---|---|---|---|---|
| Start-up, 3.0 s | 1.0 | 1.0 | 1.0 | | |
| Steady, 8 s | 0.54 | 2.09 | 2.64 | A gateway, with more work: ran 2.17, waited 0.47 | 1.72 / 1.83 |
| Surge, 30 s | 2.53 | 14.63 | 15.61 | An edge: ran 9.60, waited 6.00 | 14.93 / 15.61 |
| Peak, 2 s | 0.20 | 1.30 | 1.43 | An edge: ran 0.78, waited 0.65 | 1.31 / 1.43 |
| Faults, 10 s | 2.10 | 9.14 | 9.61 | A sibling of the crashed edge, mostly waiting for others: ran 4.70, waited 4.91 | 9.30 / 9.61 |

Cores in user space / in the kernel / waiting for a core. Waiting for a disk stayed below 0.05.

| Role | Steady | Surge | Peak | Faults | At the peak, % in own code / cryptography / sending / receiving / other kernel |
|---|---|---|---|---|---|
| Publishers | 0.5 / 0.3 / 1.3 | 0.6 / 0.3 / 2.9 | 0.5 / 0.3 / 2.7 | 0.6 / 0.3 / 7.7 | 51 / 14 / 12 / 2 / 22 |
| Ingests | 0.4 / 0.3 / 0.9 | 0.4 / 0.3 / 1.8 | 0.4 / 0.3 / 1.5 | 0.4 / 0.3 / 4.0 | 35 / 19 / 22 / 18 / 6 |
| Gateways | 1.3 / 0.6 / 0.6 | 1.7 / 0.7 / 1.9 | 1.4 / 0.7 / 1.7 | 2.0 / 0.9 / 4.1 | 43 / 26 / 20 / 6 / 4 |
| Edges | 1.7 / 1.4 / 1.4 | 3.1 / 4.3 / 4.1 | 3.6 / 6.1 / 5.8 | 4.5 / 6.4 / 11.8 | 27 / 13 / 51 / 3 / 5 |
| `subscribe` processes | 0.1 / 0.1 / 0 | 0.3 / 0.1 / 0 | 0.3 / 0.2 / 0 | 0.4 / 0.2 / 0 | 33 / 19 / 39 / 4 / 5 |
| Load generator | 2.0 / 0.9 / 0 | 5.3 / 2.8 / 0 | 7.0 / 3.8 / 0 | 8.2 / 4.6 / 0 | 56 / 8 / 4 / 29 / 4 |
| Emulator | 0.2 / 0.6 / 0 | 0.2 / 0.7 / 0 | 0.2 / 0.7 / 0 | 0.2 / 0.8 / 0 | 26 / 0 / 44 / 21 / 9 |
| The lab's check of the `subscribe` processes | 0.1 / 0.1 / 0.1 | 0.1 / 0.1 / 0.3 | 0.1 / 0.1 / 0.3 | 0.1 / 0.2 / 0.5 | 38 / 0 / 0 / 44 / 18 |
| All | 6.2 / 4.2 / 4.3 | 11.6 / 9.4 / 11.0 | 13.5 / 12.3 / 12.0 | 16.4 / 13.7 / 28.2 | |

Admission has spent the gain on more subscriptions, so the peak is still at 26 cores. It keeps 15% of a shared host free, and the faults take 17% more than the peak: 4.3 cores, of which 2.0 are the load
generator's. All nine edges then wait for cores, in every region, and some suspend subscriptions. With fewer copies of the feeds, the crashed edge's siblings also have more feeds to open, whose share in this was not measured.

## At `ce5d0695`

After [the changes for slow feeds](slow-feed-cost.md). One run each under `perf`, and both fail. `thousand-nodes` admitted all 15,000 and missed 2 of 31,305,628 packets.
`site-surge` admitted 14,622 and missed 0 of 1,213,076,659.

Cores in user space / in the kernel / waiting for a core. Waiting for a disk was at most 0.1.

| Scenario | Role | Steady | Surge | Peak | Faults | At the peak, % in own code / cryptography / sending / receiving / other kernel |
|---|---|---|---|---|---|---|
| `thousand-nodes` | Publishers | 0.4 / 0.3 / 0.5 | 0.5 / 0.3 / 1.5 | 0.6 / 0.4 / 2.1 | 0.5 / 0.3 / 1.5 | 51 / 3 / 13 / 1 / 33 |
| | Ingests | 0.2 / 0.1 / 0.1 | 0.2 / 0.1 / 0.6 | 0.2 / 0.1 / 0.7 | 0.2 / 0.1 / 0.6 | 48 / 6 / 32 / 3 / 11 |
| | Gateways | 0.8 / 0.4 / 0.3 | 1.8 / 0.7 / 0.9 | 1.4 / 0.8 / 0.9 | 1.6 / 0.9 / 1.1 | 62 / 5 / 27 / 3 / 3 |
| | Edges | 1.1 / 0.9 / 1.5 | 3.1 / 2.2 / 17.3 | 4.4 / 3.6 / 34.0 | 4.0 / 2.9 / 24.0 | 43 / 9 / 29 / 5 / 14 |
| | Load generator | 1.0 / 0.3 / 0 | 3.4 / 1.2 / 0 | 4.4 / 1.7 / 0 | 3.7 / 1.7 / 0 | 62 / 5 / 19 / 8 / 6 |
| | All, with the other roles | 3.8 / 2.5 / 2.5 | 9.3 / 5.3 / 20.8 | 11.4 / 7.3 / 38.5 | 10.3 / 6.6 / 27.7 | |
| `site-surge` | Publishers | 0.5 / 0.3 / 1.1 | 0.5 / 0.3 / 2.9 | 0.6 / 0.3 / 2.4 | 0.6 / 0.3 / 7.6 | 59 / 14 / 10 / 1 / 16 |
| | Ingests | 0.3 / 0.3 / 0.8 | 0.4 / 0.3 / 1.7 | 0.4 / 0.3 / 1.4 | 0.5 / 0.3 / 4.0 | 42 / 14 / 18 / 15 / 11 |
| | Gateways | 1.2 / 0.6 / 0.5 | 1.6 / 0.7 / 1.8 | 1.4 / 0.7 / 2.5 | 1.8 / 0.9 / 3.7 | 38 / 29 / 18 / 10 / 5 |
| | Edges | 1.6 / 1.4 / 1.3 | 3.1 / 4.3 / 4.3 | 3.5 / 5.7 / 5.1 | 4.5 / 6.3 / 11.5 | 27 / 10 / 54 / 3 / 6 |
| | Load generator | 1.9 / 0.9 / 0 | 5.3 / 2.9 / 0 | 6.7 / 3.8 / 0 | 8.3 / 4.6 / 0 | 56 / 7 / 4 / 29 / 3 |
| | All, with the other roles | 5.9 / 4.1 / 3.9 | 11.6 / 9.5 / 11.1 | 13.2 / 11.9 / 11.7 | 16.4 / 13.7 / 27.5 | |

Seconds until an edge's busiest thread had done the phase's work: half of the edges / 90% / the last.

| Scenario | Steady | Surge | Peak | Faults |
|---|---|---|---|---|
| `thousand-nodes` | 0.02 / 0.09 / 0.34 | 0.43 / 1.10 / unknown | 0.05 / 0.12 / unknown | 0.61 / 1.45 / unknown |
| `site-surge` | 1.42 / 1.53 / 1.68 | 13.37 / 13.97 / 13.98 | 1.12 / 1.17 / 1.17 | 8.83 / 9.62 / 9.71 |

The unknown values are of threads that never ran, one of which was charged 8.5 s of waiting in a phase of 2 s. They probably have idle priority, which was not checked.
Such threads also inflate the edges' waiting for a core in `thousand-nodes`.

`thousand-nodes` now peaks at 19 of the 32 cores. `site-surge` is where it was: 25 cores at the peak and 30 in the faults.
