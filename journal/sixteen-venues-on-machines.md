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

## The rehearsal

On 27 machines with hardly any steal, six feeds and 243 outputs had no violation: 42,367,212 packets on time, and all 1,634,447 replayed after the archives' power loss.

## The first answer from 256 machines

**No to the first two questions: 4.3% of the owed packets were missed, three quarters of them because sites suspended feeds for their hypervisors' stalls.** The build was `9fda80bf`, and it ran once.
The hosts were much busier than in the last run. The median steal was 12% on clients and 17% on gateways and edges, and the worst 62%, so the totals of the two runs do not compare.
The machines are AMD EPYC virtual machines whose speeds can differ by a factor of two, and their traffic crosses a tunnel on their own cores. They were held for 9 minutes.

```sh
verify.py surge --venue-count 16 --gateway-count 10 --edge-count 16 --archive-count 6 --client-count 37 \
  --feeds-per-site 7 --srt-caller-count 24 --edge-uplink-mbps 2000 --replay-pause 17 --seed 1 --output plan.json
```

Sixteen venues take 48 of the 256 machines, so a site takes at most seven different feeds: 48 Gbit/s in place of the tournament's 178. Delays, loss and faults are those of the last run.

| Packets | Count | Cause |
|---|---|---|
| On time | 2,364,470,682 | |
| Missed in suspensions for `receiver_saturated` | 81,807,988 | [Steal counted as the site's load](bugs/steal-counts-as-a-sites-load.md) |
| Missed in a stall of the receiver's machine | 18,037,739 | Its hypervisor |
| Missed in 995 suspensions for `uplink_saturated`, and 15 for `cpu_saturated` | 5,663,586 | Relays whose tunnel was full or had 30 to 78% steal. Two gateways also took the burst after a pause of 3 s for their capacity |
| Missed otherwise | 1,772,539 | Nearly all from 80 to 98 s, while those gateways were overloaded. Not traced further |
| Late at six SRT callers | 730,241 | [A delayed handshake](bugs/late-srt-handshake-shifts-output.md) |
| Late in a stall of the receiver's machine | 193,125 | |
| Late otherwise | 44 | |

A run of missed packets counts in the first row whose suspension or stall it touches. No packet was corrupt, repeated, out of order, early or unreported, and no process crashed. 14,938 of 15,024 requests were admitted,
410 started late, and `signal_lost` was late 20 times.

No takeover left a feed late, which cost 5.4 million packets in the last run. Saving took at most 4.2 s, against 67.
62 replays returned all of their 17,057,973 packets after the power loss. Two were still running at 6 to 13 MB/s when I collected the records after 22 s, so they are unchecked.
Four killed publishers had not saved 2,399 packets of up to 1.4 s before their death, where the checker allows 1 s.

**Copies.** The gateways' input was 9.3 Gbit/s at the peak, 10.9 during the faults and 12.4 after the cut, against a least of 5.8. It rose by a third, where it had doubled.
Their output went from 26 to 37 Gbit/s, and was 33 ten seconds after the cut. That filled the tunnels of the region with loss on its own links.

### Where the time went

The limits are counted as [before](time-table-on-machines.md#when-the-machines-finished).

| Milestone | Machines; tasks | First start, s | Machines finish, s: half / 90% / last | Their limit | A task takes, s: median / 99% / longest | Its limit |
| --- | --- | --- | --- | --- | --- | --- |
| Publishers are ready | 16; 64 | 0.00 | 1.02 / 1.17 / 1.19 | 0.84 / 0.97 / 1.00 | 0.15 / 0.34 / 0.34 | 0.02 / 0.02 / 0.02 |
| joins: first keyframes | 111; 1500 | 8.01 | 19.58 / 20.07 / 23.89 | 18.01 / 18.72 / 18.96 | 2.00 / 3.51 / 9.10 | 0.50 / 0.99 / 1.07 |
| joins: last gaps end | 46; 401 | 8.00 | 23.46 / 25.62 / 47.60 | 8.00 / 8.00 / 8.00 | 16.03 / 24.23 / 39.60 | 0.00 / 0.00 / 0.00 |
| surge: first keyframes | 111; 13524 | 25.00 | 55.60 / 56.18 / never | 55.60 / 55.72 / 55.90 | 0.57 / 7.45 / never | 0.51 / 0.99 / 1.02 |
| surge: last gaps end | 91; 7257 | 25.00 | 50.87 / 59.43 / 75.61 | 25.00 / 25.00 / 25.00 | 29.23 / 40.60 / 50.61 | 0.00 / 0.00 / 0.00 |
| peak: last gaps end | 51; 4246 | 58.00 | 66.18 / 70.01 / 80.69 | 58.00 / 58.00 / 58.00 | 8.18 / 16.60 / 22.69 | 0.00 / 0.00 / 0.00 |
| faults: last gaps end | 100; 6979 | 68.00 | 89.97 / 93.96 / never | 68.00 / 93.76 / 94.23 | 18.40 / 31.72 / never | 0.00 / 25.60 / 26.23 |
| cut: last gaps end | 111; 9360 | 90.00 | 102.12 / never / never | 94.23 / 94.23 / 94.24 | 7.31 / never / never | 3.37 / 4.23 / 4.24 |
| Last packets are saved | 16; 64 | 104.98 | 105.88 / 106.05 / 106.16 | 105.16 / 105.16 / 105.16 | 0.72 / 1.17 / 1.17 | 0.16 / 0.16 / 0.16 |
| Replays end | 64; 64 | 130.00 | 138.47 / 148.68 / never | 130.29 / 130.35 / 130.37 | 8.47 / never / never | 0.29 / 0.37 / 0.37 |

The last machines either stalled thousands of times, or had outputs that a relay had refused or suspended until the end.

| Phase | Machines × cores | Busy, %: half / 90% / busiest | % of cores: user / kernel / softirq / steal / disk_wait / idle | Product / tunnel / verifier | % of the time a task waits: run queue / disk | Mbit/s in: median / most | Out |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak | 16 × 4 venue | 26 / 38 / 70 | 9 / 10 / 3 / 7 / 0 / 71 | 9 / 4 / 8 | 9 / 0 | 1 / 1 | 124 / 133 |
| peak | 32 × 2 ingest | 21 / 52 / 67 | 4 / 11 / 2 / 10 / 0 / 73 | 2 / 5 / 3 | 10 / 0 | 59 / 125 | 74 / 164 |
| peak | 30 × 4 gateway | 49 / 73 / 77 | 9 / 21 / 5 / 20 / 0 / 45 | 10 / 13 / 2 | 19 / 0 | 311 / 583 | 829 / 1710 |
| peak | 48 × 4 edge | 49 / 73 / 79 | 8 / 20 / 5 / 17 / 0 / 50 | 11 / 12 / 2 | 18 / 0 | 256 / 461 | 1153 / 1685 |
| peak | 18 × 3 archive | 39 / 81 / 87 | 8 / 19 / 4 / 15 / 1 / 53 | 8 / 9 / 2 | 22 / 4 | 297 / 514 | 11 / 11 |
| peak | 111 × 6 client | 31 / 68 / 90 | 6 / 14 / 3 / 15 / 0 / 61 | 9 / 5 / 5 | 16 / 0 | 426 / 696 | 0 / 1 |
| faults | 16 × 4 venue | 38 / 54 / 70 | 9 / 11 / 3 / 14 / 0 / 63 | 9 / 4 / 8 | 13 / 0 | 1 / 1 | 127 / 146 |
| faults | 32 × 2 ingest | 23 / 47 / 68 | 4 / 11 / 2 / 9 / 0 / 74 | 2 / 5 / 3 | 10 / 0 | 61 / 125 | 83 / 207 |
| faults | 30 × 4 gateway | 53 / 76 / 84 | 10 / 23 / 5 / 18 / 0 / 43 | 11 / 15 / 2 | 21 / 0 | 362 / 625 | 1003 / 1702 |
| faults | 48 × 4 edge | 50 / 68 / 73 | 8 / 22 / 5 / 13 / 0 / 52 | 11 / 13 / 2 | 18 / 0 | 315 / 519 | 1173 / 1608 |
| faults | 18 × 3 archive | 46 / 70 / 86 | 9 / 21 / 4 / 16 / 1 / 48 | 10 / 10 / 2 | 24 / 4 | 299 / 521 | 14 / 20 |
| faults | 111 × 6 client | 31 / 71 / 89 | 6 / 14 / 3 / 15 / 0 / 60 | 9 / 5 / 6 | 16 / 0 | 419 / 641 | 0 / 2 |
| cut | 16 × 4 venue | 30 / 48 / 51 | 9 / 10 / 3 / 10 / 0 / 68 | 8 / 4 / 7 | 10 / 0 | 1 / 1 | 134 / 171 |
| cut | 32 × 2 ingest | 21 / 32 / 61 | 4 / 11 / 2 / 6 / 0 / 77 | 2 / 5 / 3 | 9 / 0 | 62 / 125 | 69 / 210 |
| cut | 30 × 4 gateway | 61 / 78 / 84 | 11 / 26 / 5 / 19 / 0 / 39 | 12 / 16 / 2 | 24 / 0 | 414 / 644 | 1112 / 1874 |
| cut | 48 × 4 edge | 48 / 75 / 86 | 9 / 23 / 5 / 14 / 0 / 49 | 11 / 13 / 2 | 20 / 0 | 369 / 764 | 1221 / 1725 |
| cut | 18 × 3 archive | 46 / 81 / 85 | 10 / 22 / 4 / 11 / 1 / 50 | 11 / 11 / 2 | 24 / 4 | 334 / 598 | 31 / 108 |
| cut | 111 × 6 client | 33 / 76 / 90 | 6 / 14 / 3 / 15 / 0 / 60 | 9 / 5 / 6 | 16 / 0 | 424 / 681 | 0 / 2 |

The machines mostly wait for the next frame. The product takes 8 to 12% of the relays' cores, and the tunnel more than that.

## The question for a second run

Do sites with steal now lose only their stalls, do the gateways' copies close, and is an SRT caller on time after 10 s? Has a change of admission or failover made anything worse?
Only a hypervisor's steal shows the first, and the 27 machines of the rehearsal had none, so the run repeats the same plan on 256.

## The second run did not follow the plan

**It missed 22% of the owed packets, and answers none of the questions.** The build was `e2ce0736`. The copy of the tree failed on three machines, and I had scheduled the start without checking it.
The start waited for the copy and came 51 s late, so all nodes, all feeds and nearly all 15,000 requests began at once. One edge never ran. The median steal was 2 to 6% by role, and the worst 63%.

| Packets | Count |
|---|---|
| On time | 1,439,406,869 |
| Missed | 409,540,509 |
| Of those, in 17,635 suspensions for `uplink_saturated` | 377.2 million |
| In 2,216 suspensions for `receiver_saturated`, nearly all on two machines with 63 and 41% steal | 19.4 million |
| In suspensions for `cpu_saturated` or `edge_full` | 2.3 million |
| In a stall of the receiver's machine | 1.6 million |
| At SRT callers | 0.5 million |
| Otherwise | 8.6 million |
| Late: in a stall, at SRT callers, otherwise | 18,471; 923; 88 |

14,618 requests were admitted, and 11,953 had waited as `cpu_saturated`, which the checker counts as a false reason. All 9,086,171 published packets were replayed intact, and saving took at most 4.1 s.
Killed publishers had not saved 21,399 packets of up to 2 s before their death.

The mistake showed three faults.

- **A cold start at full load does not recover.** The simultaneous joins scattered each feed over the edges. Their input was 24 to 25 Gbit/s, against 12 to 13 at the first run's peak and a least of 5.7.
  The gateways sent 41 Gbit/s in place of 26, so the tunnels were full from 54 s on, and the copies never merged. There was no control run, so it is unknown whether `9fda80bf` does the same. No test reproduces it yet.
- Sites with over 40% steal still suspend feeds. The cause is not traced. The [fix](bugs/steal-counts-as-a-sites-load.md) covers the CPU's load, but not stalls that look like a slow link.
- The checker crashed on `tail_unknown`, which has no last sequence number. That is fixed.

Next time, copy the tree in a step of its own, and fix the start time only after every machine has confirmed it.
