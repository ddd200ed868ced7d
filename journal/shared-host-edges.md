# Small edges on a shared host

## Problem

In one run each on a quiet 32-core host, `thousand-nodes.toml` missed no packet at 7e57dec, and 2.6 of 31.3 million at 73aa9f17, where 82% of the
subscriptions were suspended. Edges took 14% and gateways 28% more CPU time.

The figures below are from a copy with two regions, 160 or 204 edges, 16 feeds and 2,500 subscriptions, on 7 vCPUs of a busy guest. That guest's speed varied by a
third between runs, so the edges' CPU time is given as a multiple of the load generator's in the same 3 to 5 s.

## No single commit is the cause

| Steady state, 160 edges, one run each | 7e57dec | 73aa9f17 |
|---|---|---|
| Edges, cores | 1.29 | 1.38 |
| Gateways, cores | 0.33 | 0.31 |
| Datagrams to and from the subscribers | 3,386,000; 441,000 | 3,387,000; 445,000 |

The profiles are flat and alike. Dormant edges, GMAC contexts, input shards, credit and the delivery records were all suspected, and none shows. The lab gives each
gateway one worker here. So the rest of the difference is probably the cost of the collapse itself. Both versions run near a limit, and both collapse in the copy if all relays
stall for 0.45 s. Four mechanisms turn a busy host into a collapse:

| Mechanism | Evidence | Change |
|---|---|---|
| Placement filled uplinks. An edge's share of the host's room follows its load, so from a third of the host on, no empty edge had room to start a feed, and those ranked last | 34 of 204 edges served nearly all subscriptions, each with about 190 wake-ups a second and no rate for catching up | Opening a feed on a light edge now ranks before filling a carrier |
| A wait for a core cost uplink rate. 30 Mbit/s take six wake-ups per tick, and only 10 ms of lateness were made up for | 40 and 11 false `uplink_saturated` cuts after the stall, against 1 and 1 | A late poll may send 150 kB more, if that exceeds 10 ms of the rate |
| No edge stayed dormant, because the room of the empty ones was that small share of the host | On a host with 21% steal, the lightest twelfth of 954 edges took 3 ms of CPU time a second and woke 24 times | An empty edge counts with its uplink. The gain by itself was not measured |
| Gateways shed whole feeds, although messages and handshakes take most of their time | At full size on a starved host, worker 0 ran for 25% and waited for 50 to 70% of the time, and the first cuts of gateways suspended hundreds of feeds | None here |

## CPU time

An edge took 116 µs per wake-up, of which about 58 are fixed. The first function on each page takes about 1 µs, whatever it does.

| Variant, 160 edges, one run each | Edges per load generator | Wake-ups a second |
|---|---|---|
| 73aa9f17 | 1.43 | 61 |
| The code on huge pages of the page cache | 1.34 | 60 |
| Also the heap on huge pages | 1.33 | 60 |
| The code on huge pages, and two wake-ups per tick | 1.19 | 42 |
| The same with one | 1.09 | 32 |

Without a correction, one wake-up per tick released packets 37 ms early, and two 20 ms: the wait in the socket looked like a delay of the path. Relays now take the kernel's
timestamp for the part of the wait that they have chosen, and the release error is as before. One wake-up per tick would add 86 ms to each step of a handshake, so there are
two. The ticks themselves stay exact, because two lost ticks have to fit into the failure timeout. The 99th percentile of the answers rises by 30 to 100 ms.

| All changes, 204 edges, with the stall and a crash of 17 edges, alternately | 73aa9f17 | New |
|---|---|---|
| Edges per load generator | 1.89 / 1.66 | 1.48 / 1.45 |
| Edges' CPU seconds | 84 / 79 | 71 / 71 |
| Most subscriptions suspended | 43 / 38% | 15 / 13% |
| Missed of 2.79 million | 12,421 / 10,940 | 8,966 / 9,444 |

With all changes, the copy of the whole scenario passed its one run, with 0 of 5,093,634 packets missed.

At full size, both available hosts were short of CPU time. With 21% steal, one run of these changes without the last one admitted 9,955 of 15,000 subscriptions, missed 6,490 of
23.4 million packets, and suspended 0.8%. With about 35%, two runs with only the wake-ups and huge pages suspended everybody. No run on a quiet host has confirmed the changes.

## Why an edge's time is not halved

A subscription causes about 25 sends and receives a second at its edges. The simulated scenario has, per subscription and second:

| Message | Count |
|---|---|
| Batches of media | 11.7 |
| Progress without media: ticks without a packet, mostly, and the standby's probes | 4.7 |
| Reports | 4.4 |
| Claims and their replies | 1.9 |
| Delivery reports, and their batches to four gateways | 2.0 |

The kernel's sends alone are a fifth to a quarter of an edge, and no class of the relay has over 5%. Halving needs half as many ticks, and so a longer failure timeout.

## Not kept

| Attempt | Result |
|---|---|
| Probing standby links every 2 s on a shared host | It removes 1 of the 25 operations, and a dead standby is noticed 1.5 s later |
| A field in `EdgeReport` for the room without the host's limit | The figures above have it. Ranking light edges by their cost needs no field |
| Later timers for a paced uplink | Not built. They would use up the lateness that a wait for a core needs |

## What remains

- Above about 77% of the host, an empty edge has no room for even one subscription, so the carriers fill again. The room of a shared host should be pooled at the gateway.
- A poll that is late by choice makes up for that too, so a small edge on a shared host sends bursts of up to 200 kB.
