# The tournament and its surge on separate machines

## The question for 30 machines

1. Is the `tournament` plan clean on two seeds once the false `uplink_saturated` of [the last run](namespaces.md#the-answer) is fixed?
   Namespaces never showed that defect with this plan, so only separate machines can confirm the fix.
2. How much can one machine carry in each role? Its traffic passes through a tunnel on its own cores, which no namespace has.
   The full run is sized for 60% of these figures.

The plan has 29 hosts and a time reference. Venue, gateways, edges and clients have the four cores that they are to have in the full run.
Two clients have eight, to show whether more cores raise a machine's capacity. Ingests and archives have two. That is 115 cores, for two seeds of
about two minutes and three ramps of one minute.

## What the verifier gained for it

| Need | Design | Alternative |
|---|---|---|
| A site's events and 60 outputs, in order | A socket for each output, merged with the events by kernel receive time. Nothing is written until all sockets have been read past its time | One socket orders everything by itself, but its 8 MB hold only 40 ms of a site |
| 39 million releases a second | The outputs' sockets have UDP GRO, and every segment is verified | Without GRO the kernel's segmentation would cost more than the product. So the run does not show what decoders on loopback without GRO cost |
| A standby's epoch starts at a packet that only the product knows | Its offset is taken from the first release after `epoch_changed`. Delivery is judged by the payloads, so a wrong offset cannot hide a miss | The epoch link has the offset, but it is the product's own statement |
| SRT callers | `srt-live-transmit` with one connection, which is owed packets until its edge stops | A group needs a libsrt with bonding |
| Checking 15,000 outputs | The health of a path is cached per machine and feed. A synthetic record of 2.6 billion packets with 209,018 violations takes 60 s on one core | |

`grant --srt` dials the nodes, which I noticed only from its warning in the first rehearsal. It now runs inside the plan's network namespace.

## The answer from 30 machines

The build was `7e0dc917` before its rebase, and the machines were held for 9.6 minutes. **The runs were not clean, but no violation points to the product.**
There was no suspension for `uplink_saturated`, and no packet failed to arrive.

| Packets | Seed 1 | Seed 2 |
|---|---|---|
| Published, saved and replayed | 2,105,940 | 2,197,969 |
| Released on time | 21,974,812 | 22,945,197 |
| Without a healthy path | 892,173 | 932,967 |
| Missed in a stall of the receiver's machine | 15,745 | 36,809 |
| Late in such a stall, by at most 8.5 ms | 7,638 | 13,704 |
| Late otherwise, by at most 1.1 ms | 53 | 0 |

These hosts were much busier than those of the last run. The hypervisor withheld 5 to 43% of the CPU time of the nine affected clients in each run, which stalled 95 to 5,874 times.
No run of missed packets exceeds four frames, and each machine reported at least as many packets as `host_late` as it missed. The 53 packets are on a machine with 495 stalls, none within 50 ms.

### One machine's capacity

Each ramp adds a feed about every second. The capacity is the last interval of 5 s before gaps, suspensions or falling throughput. Rates are in Mbit/s on the tunnel.

| Role | Cores | Capacity | What ends it |
|---|---|---|---|
| Client with 7 outputs per feed | 4 | 670 and 1,010 in, on two machines | Its cores, at about 70% |
| | 8 | 1,180 in | Steal |
| Edge | 4 | 1,960 out, with 260 in | Steal, with the tunnel at 0.7 cores |
| | 8 | 2,390 out | The tunnel, which did not exceed one core |
| Gateway | 4 | 510 in, with 1,080 out to other regions | The tunnel. The relay took 0.37 cores |
| Archive | 2 | Over 630 in; it reached 900 to 1,100 | The gateway failed first |
| Ingest | 2 | Over 280 each way | Not reached |
| Venue | 4 | Over 8 feeds with 2 standbys | The gateway failed first. One machine with 50% steal was then 92% busy |

The tunnel takes about 0.55 cores per Gbit/s received, 0.3 per Gbit/s sent within a region, and 0.45 per Gbit/s sent with added delay.

## The question for 256 machines

Does the surge from 1,500 to 15,000 outputs on 250 sites hold through faults in every tier, and where does the time go? `site-surge` needs over 90% of a
32-core machine, a third of it for the load generator, so one machine cannot tell. It also runs no real `subscribe` process for a site, and no real link.

Sites that draw 60 outputs from 64 feeds take 26 different ones, 178 Gbit/s in all. At 60% of the capacities above, that needs over 550 machines. Above 256, tunnels open on demand,
which would delay every failover. So each site takes at most nine different feeds: 62 Gbit/s.

| Role | Load at the peak | 60% of one machine | Machines × cores |
|---|---|---|---|
| Client | 18 feeds and 120 outputs on each | 540 Mbit/s, for a capacity of 900 between those of four and eight cores | 126 × 6 |
| Edge | 68 Gbit/s with headers | 1,200 Mbit/s | 57 × 4 |
| Gateway | 7.5 Gbit/s in and 25 out: 12 cores of tunnel | 0.54 cores, so 23 machines; a third more for uneven placement | 30 × 4 |
| Archive | Three copies: 5.8 Gbit/s | 320 Mbit/s, because its disk holds 8 GiB | 18 × 3 |
| Ingest | Eight feeds | | 16 × 2 |
| Venue | Eight feeds and two standbys | Eight cores, since steal there would harm every site | 8 × 8 |

With the time reference, that is 256 machines and 1,256 cores, for one run of about three minutes.
