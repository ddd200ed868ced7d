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
