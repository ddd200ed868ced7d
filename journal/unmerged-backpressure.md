# Admission by cost, and the reaction to a stall

Two designs are built and not merged. The figures are from single runs unless stated.

## Admission by cost

Four stacked limits refuse from about 70% of the CPU time, and still admit too much where relays share cores. The replacement admits while 1.25 times the
edges' CPU time fits with one edge down, counts shared cores once, and has a join window.

- `relays-on-shared-cores` then passes 20 of 20 seeds, and admits about 240 of 600 subscriptions in place of 540.
- A wrong guess: that `site-surge` fits in 20 cores. That is its mean. At the peak it needs over 90% of 32, of which the load generator takes 12.
- With the host allowed to reach 92%, `site-surge` admitted everybody and missed 772,325 packets after the edge crash. So admission alone cannot pass it.

The version with a limit of about 85% has not run at full size.

## The reaction to a stall

On real processes, subscribers take a stall of 0.45 s for the failure of both of their edges. Each sends about 17 probes, 12 reports and 6 claims within a second, and
their moves raise the edges' input three to six times.

Delaying those messages, and announcing a late edge's real interval, took a reduced stall and crash from 12,999 and 19,958 missed packets to 0 of 1.86 million.
But `small-cpu-shortage` then failed 7 of 12 seeds, against 0 of 8. Restoring the long failure timeouts repaired that, and made the stall fail 8 of 8.
