# A crash in a large region on a nearly full host stopped most delivery for good

**Found by** counting the messages of one region of `thousand-nodes.toml` (318 edges) on six cores. It is what [bug-collapse.md](collapse.md) had left open.

**How it showed.** After the crash of a gateway, 7% to 72% of the packets were on time, until the end of the run.

**Cause.** Under a tenth of a gateway's messages were media. The rest grew whenever the gateways were late.

| Load | Fix |
|---|---|
| Each edge sent four heartbeats a second to every gateway, and each was relayed alone: 12,700 messages a second, and 31,000 in `weak-subscribers.toml`. That came with [an earlier fix](short-edge-outage-blamed-on-holder.md) | In a large region only the leader gets all four, and relayed ones travel in batches: 2,300 messages |
| Edges that had CPU time but no supply told their subscribers nothing, so each pause of the search ended with 4,000 probes a second | A gateway says that it lacks CPU time, and its edges pass that on. Subscribers pause meanwhile, and resume at random times. The edges take no newcomers |
| Edges that had restarted reported room before they had measured the host, and got the whole queue: 4,300 handshakes a second | `AdmissionPacer` |
| A queue kept all edges at the report rate of an alert | A queue that waits for CPU time raises none |
| A failed gateway's queue, and the subscribers of failed edges, made their handshakes within a second | In a busy region they take 6 s and 10 s. A search for a source starts later there, with four probes |

**Found by the independent network test (model-run) in the first version.** After one stall of the gateways, a subscriber stayed at an edge that was then cut off from them, or lost most of their packets. Such an edge now stops
reporting the shortage, and its subscribers move to their standbys. The others accept moves and repair claims, and a subscriber that stays late tries its standby every one to eight delays.
Subscribers also stayed on a choked edge while the gateways stalled once a second, in 22 of 60 simulations. A gateway now reports a shortage only after a second; 1 of 60 fails, as before the first version.

**Tried.** The same pause and damping in a region of 18 edges delivered less during a shortage of the whole host, in one run. Giving spare capacity to shed subscriptions by rank changed nothing.

**Tests.** The regression `choked-edge-beside-late-gateways`, `BusyRegionTest.*`, `AdmissionGuard.LateGateways…`, `LargeRegionRecordsTest.*`, `SearchPauseTest.TheSearchPausesWhileAllEdges…` and `CollapseTest.SubscribersDoNotSearchWhile…`.

**Results.** The one region missed 3,760 packets, and no longer 2 million, with the first version on a quiet host. With other load on the host, later versions missed 290,000 and 411,000.
All of `thousand-nodes.toml` on 29 cores, of which the hypervisor took 3% to 28%, missed 12.2 million, and delivered 11% to 55% from the 33rd second on. Before, on 32 cores, it missed 13.4 million and ended at 2% to 7%.

**Still open,** without a test. A full host can stay late for good, because a late region needs more CPU time and the edges shed load only for their own lateness. Two single trials, neither merged: with newcomers admitted
to 75% of the host, the run survived both crashes, and fell behind when the edges restarted (5.2 million). With edges that shed 15% every 2 s while the gateways and the host are short, it recovered (1.4 million), but had admitted under half as many.
Beside late gateways, a subscriber leaves an edge too late if its line loses 85% or more, but not all (`EdgeFailoverTest.ALateGateway…`, of which that case is expected to fail).

**Cost.** After a shortage of 3 s or more, the queue takes up to 5 s longer. In a region without spare CPU time, a subscriber lacks a standby for up to 10 s, and starts a search up to a quarter
of the delay later. During a shortage of a large region's gateways, and for up to 5.5 s afterwards, a subscriber with half of its margin does not leave an edge that is merely slow.
