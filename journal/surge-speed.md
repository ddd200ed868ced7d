# The CPU time of the surge

## Problem

[The time table](where-the-time-goes.md) shows busy machines: `site-surge.toml` needs about a fifth less CPU time to admit everybody, and more to survive its crash.
Edges and the load generator take 73% of it. No function of the product takes more than 2% of either.

## Method

Full-size runs are in the time table. The other figures are from five cores of a busy Intel Xeon guest, with one region of 20 feeds, three edges and about 950 streams
(90 million packets per run, none missed). There the host's speed varies more than a change does, but the ratio of all samples to the kernel's repeats within 1%.

## Changes

| Change | Whose time | Gain by itself |
|---|---|---|
| SHA-256 of two packets at a time, with the SSE manager of intel-ipsec-mb | Edges, subscribers | 1,013 to 581 ns for a packet on an AMD EPYC, where it was 9% of an edge. None with AVX-512 |
| 14 spliced pages in place of 13 before a progress message; runs of packets found and verified in one pass; expanded keys kept for a visit | Edges | About 3%: the ratio fell from 2.03 to 1.99, and the kernel's copy from 3.2 to 2.7% |
| A busy edge opens a further copy of a feed only with the room for its start | Edges, gateways | See below |
| The lab receives the outputs of `subscribe` processes with GRO | The lab | At the peak, 0.8 to 0.5 cores in those processes, which no longer split each batch for the lab, and 0.7 to 0.2 in the lab |
| A load thread runs due releases after 2 ms of reading | The lab | No time, but lateness. A round read up to 64 sockets of 384 datagrams first, which took up to 10.7 ms in a trace of an edge crash |

All together, in `site-surge.toml` at full size, per datagram that the load generator received. Part of each gain is that fixed costs are spread over 4 to 17% more datagrams.

| | Without | With |
|---|---|---|
| Edges, ns | 799, 819 | 654, 709, 710 |
| Publishers, ingests, gateways and edges, ns | 1,275, 1,282 | 1,010, 1,109, 1,112 |
| Load generator, ns | 782, 833 | 737, 798, 791 |
| `subscribe` processes, CPU s | 32, 32 | 21, 23, 22 |
| Pairs of feed and edge at the peak, of at least 192 | 323, 434 | 233, 249, 274 |
| Longest release error, ms | 19.5, 18.2 | 9.3, 13.2, 13.1 |
| Backbone overhead | 1.073, 1.073 | 1.075, 1.074, 1.074 |

The `subscribe` processes had gone from 3 to 30 CPU seconds since `7e57dec`, because the lab gives them more work. It then left out every feed whose outputs
were requested at different times, and now adds those outputs while the process runs. Over half of their time was the kernel's, for a receiver without GRO.

### Copies of feeds

Receiving a feed costs an edge as much as seven subscriptions, so placement keeps a feed on one edge. Near the CPU limit that failed. The edges' reports of their room differ by chance,
and each request went to whichever had some, as if it needed the room of one subscription. A wrong copy lasts, and deepens the shortage.

Pairs of feed and edge, for 20 feeds on three edges, in a surge that exceeds the cores. Two runs each, alternately:

| | Before the limit | At the limit | Admitted, of 1,450 |
|---|---|---|---|
| Before | 28, 26 | 53, 45 | 1,033, 934 |
| After, with the first option below | 25, 28 | 26, 28 | 1,197, 857 |

The other load of the host decides the last column. With an edge crash after the surge, the final rule admitted 952, 863 and 909 against 832, 812 and 793, and no run missed any of its 47 to 54 million packets.
In `full-surge.toml` it left 240 pairs in place of 331. The rule spares edges with fewer than 60 subscriptions, because only a missing reserve justifies a refusal.

### Refusals after the feeds' end

`full-surge.toml` reported `untrue_refusal` from 52.0 s on. The checker was wrong: it took the idle edges, two seconds after the feeds had ended, for the cost of their subscriptions.
It now keeps its last measurement. The product does make that mistake, and admitted 1,219 more in the last two seconds of one run. It cannot measure feeds that are off the air.

## What failed, or was not built

| Idea | Result |
|---|---|
| More tolerance for the first copy of a feed, so that two gateways choose the same edge in a burst of joins | 70 and 100 pairs for 64 feeds in place of 100 and 127 on the small host, but only 193 to 211 in place of 226 at full size. It changed every simulated placement, and two fixed seeds failed |
| Prefetch the cached packet that the load generator compares with | The time moved into the prefetches: a ratio of 3.09 against 3.03. The comparison is bound by bandwidth |
| XXH3 in place of that comparison | Not built. 60 ns for a packet in the cache against the comparison's 100 in a run, for a weaker check |
| The program's code in private huge pages | Ingests and publishers took 5 to 9% more in two runs of two. A wake-up runs code from over 200 pages, which processes share in the caches |
| Heaps on huge pages, in all roles | No difference in two runs |
| Sends of 42 packets, which need no copy | Not built. The copies are 5 to 6% of an edge, and 12% more sends would cost 3% there and 1% in the load generator (computed) |
| A tag list for every second send on clean links | Not built. About 5% of an edge (computed), but one lost datagram would look like a loss of 40% to both ends |
| Two workers per edge in place of four; the nodes on 19 cores of their own | One run each, on a host that withheld a tenth of the CPU time. Neither admitted more |

## What stands in the way

None of the targets for the CPU time is met. The rows without a new measurement were not run again.

| Target | State | Obstacle |
|---|---|---|
| `site-surge` admits all and misses nothing | 92.9 to 99.7%, and 0.8 to 2.4 million missed | The faults need 30 of 32 cores. About 4 fewer would keep them below the 26 at which nothing is missed. The load generator alone takes 12.8 |
| `full-surge` admits 15,000, or at least twice as many | 5,837, from 5,183 | 39 million packets a second at the roofline's 399 ns are 15.6 cores. Edges and the load generator take 1,390 ns, or 54 cores. Their kernel time alone is about 660 ns, or 26 cores, so no change of the code in user space reaches 15,000 here |
| An edge at 70% of `udp_roofline`, and at 80% without GRO | 654 to 710 ns in the surge, with its input, against 149 | Half of that is the kernel's send, at over twice the roofline's cost: the machine is full, the caches are cold, and 10% of the bytes are still copied. [The density runs](relay-speed.md#what-is-left) have the same bound |
| Half the CPU time in publishers, ingests, gateways and archives | Gateways took 126 to 136 s in place of 146 to 154, for fewer copies. The others are unchanged | Their own code is 35 to 51%, in no function above 2% besides the copies and hashes. It runs with cold caches: a publisher's wake-up takes 100 µs. Runs as the unit would remove [under a tenth](relay-speed.md#where-the-time-went) |
| Half the CPU time of `subscribe` | 1,013 to 581 ns of hashing without AVX-512 | 39% is the kernel's send to its outputs, and 19% cryptography |
| Slow feeds, and a relay's memory | See [thousand nodes](thousand-nodes.md) and [page faults](page-faults.md) | |

The largest step left for an edge changes the protocol. The list of a send's digests could be the same for every subscriber, and be spliced like the packets, with one MAC per subscriber and tick.
That would remove the encryption of the lists, the tags and the copied start of each send: about 12% of an edge (computed). It needs a negotiated capability, and batches with common borders.
