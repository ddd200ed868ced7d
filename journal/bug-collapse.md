# A short shortage of CPU time never ended

**Found by** the independent review of `thousand-nodes.toml` and `weak-subscribers.toml` on fewer cores (model-run).

**How it showed.** Edges or gateways with 150% of the CPU time that they need delivered nothing for good after one pause of 1 to 2 s.

**Cause.** A node that delivered nothing needed more CPU time than one that delivered everything. Retries were bounded per link, but lateness multiplied the links.

| Loop | Fix |
|---|---|
| Every subscriber probed and dialled every edge without end | `SearchPause`: once two edges have reported an overload and the margin is nearly gone, the search pauses, for twice as long each time |
| A late edge started handshakes that their diallers had given up | A worker with late input answers with a busy cookie, and starts two a second |
| A relay ran failure timeouts while the answers waited in its socket, and flooded link state | Timeouts run on the arrival time of the oldest unread datagram. Link state and route computations have a budget during a shortage |
| A query cost as much as a live pull, and each gateway passed it on to several others | Idle probes after one delay, or at once during a shortage. A gateway that is short of CPU time passes a query on to one upstream |
| A stale backlog got one answer per message | One per run of reports or repeated claims |
| An edge shed subscriptions, down to none, for input that had arrived during a stall | Such input, and input whose wait is shrinking, is no overload |

The fan-out of queries was the loop that kept the gateways saturated after the others were broken: 500 reviews a second of feeds that they only passed queries on for, against 80 of their own.

Applying the cheaper rules all the time, and not only during a shortage or after one delay, made recovery from a cut slower and failed 13 of 360 scenarios of the hardest families against 11.

**The simulator** charged 300 µs for each handshake datagram, cached or not, and nothing for routing. It now charges TLS flights, route computations and reviews.

**Tests.** `CollapseTest.*`, `LateInputTest.*`, `SearchPauseTest.*`, `HandshakeAcceptorTest.WorkerWithLateInput…` and `BusyWorker…`,
`OverloadDetectorTest.InputFromAStall…`, `UdpNetwork.TellsANodeAfterAStall…`, and `scenarios/small/collapse-review-*.toml` with four seeds each.

**Cost.** A node with late input notices a dead upstream later by as much as its input waits, and accepts two connections a second. After a stall, an edge that has also lost
capacity sheds load up to 4 s later. The kernel timestamps every datagram.

**Still open.** Real processes still collapse on fewer cores. One run each, on a host with other load:

| Scaled copy | 5 cores | 4 cores | 3 cores |
|---|---|---|---|
| `thousand-nodes`, 216 edges and 3,410 subscriptions | 0 missed | 2.3 million missed from the gateway kill on; partial recovery | 2.8 million missed |
| `weak-subscribers`, 21 gateways and 540 subscriptions | 0 missed; gateways take 70 CPU seconds | Almost nothing delivered from the start; 156 CPU seconds | The same; 126 CPU seconds |

Gateways shed no load (`expected_failures/all-gateways-short-of-cpu.toml`). `collapse-review-edges` misses 3 packets in 1 of 25 seeds. `uplink-shortage` fails 4 of 200 seeds;
in the two that were traced, one subscription resumed about 0.1 s late. A faster rise of the measured limit did not lower that rate, and cost existing subscribers packets in 2 of 60 surges.
