# The surge with 16 venues on separate machines

## The question

[The last run](time-table-on-machines.md#the-answer-from-256-machines) missed 25.2 million packets and released 5.4 million late.
Its four causes in the product have been changed since, and each change holds in network namespaces: a site that took stalls for a
shortage, a venue's output under loss, the edges' further copies, and the clock of a new epoch. Keyframes on many outputs are written faster.

1. Is any packet still missed or late outside a measured stall of its own venue's or receiver's machine?
2. Are that machine's subscribers whole again one delay after the stall?
3. Do the copies that the faults open close again?

One machine cannot tell: the plan needs about 120 cores for the product alone, and real stalls of single hosts.
A rehearsal on 28 small machines checks the procedure first.
