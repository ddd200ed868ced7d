# What sustains the collapse with 1,000 nodes

## Method

`thousand-nodes` and `stall-at-peak` ran on 32 cores with temporary counters for each message type, and with the scheduler's run and wait times. The counts are thousands a second for the whole network. They are from one run of release 0.3.0's `thousand-nodes`, in which a quarter of one region's edges crash at 44 s.

| | 43.5 s | 45.5 s | 52 to 58 s |
|---|---|---|---|
| Idle cores | 6.0 | 0.5 | 3.1 |
| Packets to subscribers | 550 | 341 | 94 |
| Edges: cores | 11 | 11 | 10 |
| Edges: progress messages, certificate steps | 188, 0.1 | 190, 3.1 | 199, 1.2 |
| Nine gateways: cores running, and waiting for one | 2.6, 1.3 | 3.2, 6.9 | 3.5, 6.1 |
| To gateways: edge reports, claim reports, link reports | 11, 0.3, 5.4 | 9.5, 2.9, 9.4 | 17, 13, 14 |
| From gateways: progress messages, packets | 14, 56 | 25, 66 | 37, 22 |
| Links in route computations | 2.7 | 23 | 950 |

## Findings

1. **The trigger is handshakes.** Failovers used certificates, which with their probes took the idle cores within a second. [Tickets for later standbys](bugs/failovers-multiply-copies.md) remove two thirds of them. Of two runs with that, one survived the crash and collapsed at a later stall of the machine, and one collapsed at the crash. Both had a noisy host.
2. **A full host starves the gateways.** They wait for a core twice as long as they run, whatever their priority. Then every feed is late in every region.
3. **Shedding frees nothing.** With a sixth of the packets, edges take as much CPU time as before: a subscription of a suspended feed gets a progress message at every tick, which costs what its batch did. Gateways take more than before, because edges repeat unanswered reports and query every gateway. Their profile is flat, with under 3% in any function of the product, and 4% in OpenSSL.
4. So the state is stable although cores are idle again: the gateways' control traffic alone keeps them overloaded, and they go on suspending feeds.

## What was tried

`scenarios/shortage/stall-on-shared-host.toml`, four seeds, 1,945,164 packets. None is merged.

| Change | Missed | Suspended |
|---|---|---|
| None | 70,561 | 768,258 |
| (1) No first search while over 55% of the delay is left | 27,798 | 628,570 |
| Probe at once, but delay handshakes after a late answer | 71,769 | 766,000 |
| The same with three probes at first | 57,692 | 784,193 |
| (1), a pause down to a quarter of the delay, a longer allowance after a stall, and shedding only at the floor | 25,618 | 172,991 |
| No shedding for CPU time | 835,167 | 0 |

(1) doubles the outage after the failure of both of a subscriber's edges, from under 0.6 s to 1.2 s, which fails five tests. The last row shows that messages alone sustain the collapse.

## Next

The trigger has since been [removed for edges with double ticks](bugs/handshakes-sustain-a-collapse.md). For a lasting shortage, the following still holds.

Make shedding free CPU time: idle probes for a stream whose feed is suspended, and a back-off for an edge's unanswered reports and queries. Bound a cut by the CPU time that the node still gets, relative to what that load took before.
