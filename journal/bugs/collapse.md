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
| In a large mesh, each lost or late message made gateways search, and the searches lost more | `ChurnLimiter`: a gateway whose pulls and links keep changing follows link state alone, with longer timeouts. On paths with 85% loss it sent 3,624 messages a second, against 738 when healthy; now it sends fewer than when healthy. See also [bug-damping-after-one-fault.md](damping-after-one-fault.md) |
| A paused subscriber still probed, repeated claims and queried | The pause throttles those too, and begins while the margin lasts. Starved edges receive 2.2 times their healthy input, and no longer 4.4 times |
| Every edge passed its subscribers' queries to late gateways, and redialled them | An edge of a large region is damped while most of its gateways report an overload |
| Newcomers flooded late gateways | [bug-newcomers-starve-gateways.md](newcomers-starve-gateways.md) |

The fan-out of queries was the loop that kept the gateways saturated after the others were broken: 500 reviews a second of feeds that they only passed queries on for, against 80 of their own.

Applying the cheaper rules all the time, and not only during a shortage or after one delay, made recovery from a cut slower and failed 13 of 360 scenarios of the hardest families against 11.

**The simulator** charged 300 µs for each handshake datagram, cached or not, and nothing for routing. It now charges TLS flights, route computations and reviews.

**Tests.** `CollapseTest.*`, `LateInputTest.*`, `SearchPauseTest.*`, `HandshakeAcceptorTest.WorkerWithLateInput…` and `BusyWorker…`,
`OverloadDetectorTest.InputFromAStall…`, `UdpNetwork.TellsANodeAfterAStall…`, `ChurnLimiterTest.*`, the regression `gateway-pause-in-large-region`, and `scenarios/small/collapse-review-*.toml` with four seeds each.

**Cost.** A node with late input notices a dead upstream later by as much as its input waits, and accepts two connections a second. After a stall, an edge that has also lost
capacity sheds load up to 4 s later. The kernel timestamps every datagram. A damped node notices a dead upstream about 1.5 s later, and does not leave one that is merely slow.

**Still open.** On a full shared host, a region that is late still needs about a fifth more CPU time than one that is on time, so it stays late while the load lasts. Delivery no longer stops, but most packets are missed.
One run each, on a virtual machine whose speed varied by a factor of two, and with other load:

| Run | Before the damping | With it |
|---|---|---|
| `thousand-nodes` on 22 cores | 9.7 million missed | 2.6 million missed; 8% to 55% of the healthy rate is delivered |
| `weak-subscribers` on 14 cores | 18.3 million missed | 5.6 million missed; the emulator's two threads are up to 2.4 s behind |
| One region of `thousand-nodes` on 7 cores | Collapses at the surge | Three of five runs collapse at a gateway's kill or restart, or when the host slows down |

[A further fix](large-region-collapses-at-a-crash.md) has later figures. What a late gateway still receives: edge reports, which alerts and unanswered reports make five times as frequent, and delivery records, which each gateway of a region
sends to every other. A subscriber whose edges have no supply, but CPU time, holds a dozen connections. A large mesh behind a network that queues for seconds, as
[the lab's did](emulator-starved-by-relays.md), does not recover.

Gateways shed no load (`expected_failures/all-gateways-short-of-cpu.toml`). `collapse-review-edges` misses 3 packets in 1 of 25 seeds. `uplink-shortage` fails 4 of 200 seeds;
in the two that were traced, one subscription resumed about 0.1 s late. A faster rise of the measured limit did not lower that rate, and cost existing subscribers packets in 2 of 60 surges.
