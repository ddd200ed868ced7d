# Handshakes turned a crash of edges into a collapse

**Found by** `thousand-nodes.toml` and `stall-at-peak.toml`, which missed up to 9 of 31 million packets and suspended nearly everybody.
[An earlier analysis](../collapse-at-full-size.md) found what keeps the gateways overloaded afterwards.

**Cause.** The invariant: the work that a fault causes must fit into the CPU time that is free. With counters every 300 ms, on a host with 13 idle cores:

| Thousands a second | Before the crash | 0.3 s after | 0.6 s | 1.2 to 2.7 s |
|---|---|---|---|---|
| Searches that begin | 0 | 2.0 | 1.0 | 0.6 to 1.4 |
| Probes | 0 | 16.8 | 11.6 | 5 to 11 |
| Handshakes at edges: resumed; with certificates | 0 | 1.1; 0.7 | 1.4; 1.9 | 0.9; 1.1 |
| Idle cores | 13.5 | 6.7 | 1.3 | About 1 |

- About 300 subscribers lost both edges, but 900 searched, because a standby that sleeps between its wake-ups seemed not to answer.
- Each search began two handshakes, and two more 300 ms later. With its probes, claims and the start of the feed, one takes about 4 ms of CPU time.
- That filled the host. Late edges made further subscribers search, so 2,500 handshakes a second went on for good.

After a stall of 0.45 s, all 15,000 subscribers searched: 170,000 probes, 214,000 reports and 116,000 claims a second, and 21 cores in the load generator.

**Fix.** An edge with [double ticks](../slow-feed-cost.md) thereby tells its subscribers that it shares a host. They then:

- expect its answers after 130 ms at the earliest, and probe two edges at a time, after the standby has had that long;
- begin a handshake only if no connected edge answers, one at a time, and with a pause that doubles;
- find their next standby within 10 s;
- repeat reports to a silent edge at growing intervals, and send no claim for a change of its health;
- are not paused while they have margin, because a pause makes them notice a crash 750 ms later.

Such an edge answers probes as busy for 500 ms after a stall. It takes neither the stall for lost progress messages, nor less than 2 s of lateness for
its capacity, and announces a longer interval only once it is overloaded. Its gateways no longer take the wait in its socket for congestion, which had made them
send 28,000 batches of two packets a second.

**Steps,** in a simulation of 200 edges with the stall and a crash of a quarter of them. Packets missed of about 570,000, in three seeds:

| Step | Missed |
|---|---|
| The bounded search, and 2 s before a cut | 8,189 / 1,901 / 6,099 |
| No longer interval after a stall | 4,099 / 1,163 / 2,167 |
| No pause with margin, and no longer interval for standbys | 553 / 33 / 226 |

**What failed.**

- Bounding only the handshakes. That ended the collapse at the crash, but after a stall the probes and repetitions alone filled the host: 962,043 packets missed and 90% suspended.
- Not asking a gateway in a busy region. A subscriber whose candidates had all crashed waited for 2.4 s.
- A model-run review found that a subscriber of an overloaded edge might never search again, that busy edges were never dialled, and that a restarted edge was noticed
  seconds late. All three are fixed. `SharedHostTest` covers the first and the last, and the second has no test.

**Test.** `scenarios/shortage/crash-on-shared-host.toml`. Seeds 1 to 3 missed 20,628, 18,197 and 41,428 of about 190,000 packets before, with 55 to 58% suspended, and now none.
Four of twelve other seeds missed 1 to 221 before the review's fixes. [Performance](../../docs/performance.md) has the full size.

**Cost.** After the failure of both edges, the first probe leaves 177 ms later, unless under half of the delay is left. With 60% loss on a fifth of the edges, one of two
simulations missed 5 of 188,825 packets, and none before.

**Still open.**

- `thousand-nodes` no longer collapses, but missed 292, 19 and 47 packets at the crash. They were not traced. In simulations, such misses follow a crash that is noticed after 1.4 s.
- `stall-at-peak` missed 3,476 and 5,162 packets in two runs with under 0.7% steal, and **still collapsed in two with 1.3 and 6.5%.** The catch-up takes all of the 13 idle cores, so
  any further loss of CPU time is a lasting shortage. With shedding turned off, one quiet run of a shortened copy missed 21,552 and suspended 0.07%.
- A crash within a second of a stall: edges that are nearly full catch up slowly, and leave too little margin for a double failure. Some subscribers then land on full edges, and are suspended as `edge_full`.
- Hosts whose edges together need less than a core, or carry fast feeds, have no double ticks. `stall-on-shared-host.toml` therefore still collapses.
- In a lasting shortage, shedding still frees no CPU time. That was not changed, and not run at full size with fewer cores.
