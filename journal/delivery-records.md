# Delivery records

**Problem.** Health was computed from the nodes' own state, so the dashboard said "Healthy" while every subscriber was cut off. No
rights-holder's name reached the operator, and a feed without a publisher made its archives and gateways unhealthy.

## Design

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| What a subscriber sends | Totals of spans, repeated until acknowledged | Increments need exactly-once delivery across failovers |
| Who detects silence | The region's first gateway, which requests an overdue report | A plain timeout: three losses in a row at 5% would mark two of 15,000 subscribers each second. The edge: it may be what died |
| What crosses the backbone | Changes of state, and 20 checkpoints a second per region | Every report: it grows with the subscriptions |
| How copies agree | Versions are ordered by content, and readers merge all copies | A single writer, or an order by clocks, which may be wrong |
| When a cause is assigned | On reading, from the subscriber's account and the events | At the subscriber, which sees a dead edge as a cut link and a dead publisher as a cut backbone |
| Cut link or frozen host, while silent | One cause, `unreported`, until the subscriber returns | Guessing: the network sees the same in both cases |

## What went wrong

- An event explained any gap within 7.5 s of its end. A screenshot showed a cut access link blamed on a backbone cut that had already
  healed, and had been routed around. An event must now be in progress when the gap begins, and a region counts as down only if the
  regions in contact agree.
- Only the leader wrote checkpoints. Its sibling already had the same version from the edges, saw no change, and passed nothing on to
  regions that copied from it. Every gateway now writes them.
- Each periodic request for changes started another chain of requests while a backlog lasted. 13,500 joins put about 240 MB on the
  backbone. Numbering the requests, and not sending a region its own records, left 15 MB.
- Each report took four searches of ordered maps with text keys, and each review searched again for every subscription. The six
  gateways' control threads used 0.36 cores for 15,000 subscriptions. One hash lookup and a shared record left 0.14 to 0.15.
- With a report every 2 s and a timeout of 4.5 s, a cut access link appeared 1.8 s after its first empty slot. With 1 s and 3 s it is 0.3 s.

## Agreement with the lab

Two `feedrelay-lab run`s of 110 s with 3 regions, 60 subscriptions and 3% access loss, through a gateway crash in each region, a cut
between two regions, dead edges, cut access links, a dead publisher, a cut venue, frozen subscribers and dead gateways. The report's gap
packets for these faults equalled the lab's excused ones: 98,984 of 1,233,060 owed, and 98,599 of 1,232,920. The first two faults
cost nothing and showed no outage. The second run also had a host stall in its last second, which the report called `host`.

## Cost

15,000 subscriptions of 0.1 Mbit/s, so that the cost per subscription is not hidden by forwarding; 6 edges, 6 gateways and 3 archives
on a 32-core host that other work kept at a load of 25 to 65. Cores over 18 s, with the reports and their recording compiled in and out,
alternately. Each run owed 5.0 to 5.3 million packets.

| Records | Edges | Gateways' workers | Control threads, all nodes | Missed |
|---|---|---|---|---|
| On | 3.52 | 0.26 | 0.16 | 0 |
| Off | 3.73 | 0.26 | 0 | 583,040 |
| On | 3.47 | 0.24 | 0.15 | 0 |
| Off | 3.41 | 0.17 | 0 | 0 |
| On | 5.19 | 0.50 | 0.80 | 672,969 |
| Off | 3.28 | 0.15 | 0 | 10,069 |

Runs of both kinds missed packets when the host was overloaded. In the last "on" run, 14,000 gaps were being recorded and copied.
Between the runs without a miss, the forwarding threads of edges and gateways differ by 0.14 to 0.20 cores, which is within this host's noise,
and the control threads by 0.15. At 27.5 Mbit/s, 15,000 subscriptions need about 18 cores of edges, so each part is about 1%. That ratio is
computed: no full-rate run of this size was made.

## Cost, within one run

Two runs differ by more than the records cost. So the subscribers of one region in three sent no reports, and the silent region rotated
over three runs: 15,000 subscriptions of 2.75 Mbit/s, 4 edges and 4 gateways per region, on an otherwise idle guest. No packet was
missed, of 325,294,089. The figures are busy cores per region over 14 s, and the silent region is in bold.

| Run | Edges' workers | Gateways' workers | Gateways' control threads |
|---|---|---|---|
| 1 | **2.242** / 2.300 / 2.252 | **0.282** / 0.309 / 0.266 | **0.012** / 0.098 / 0.098 |
| 2 | 2.246 / **2.174** / 2.168 | 0.300 / **0.275** / 0.256 | 0.096 / **0.010** / 0.094 |
| 3 | 2.235 / 2.222 / **2.181** | 0.293 / 0.293 / **0.248** | 0.094 / 0.095 / **0.008** |

Forwarding threads take 2.523 cores with reports and 2.467 without, or 2.3% more at a tenth of the full bitrate. That is 11 µs per
subscription and second, and the control threads take another 17 µs. Neither depends on the bitrate.
