# Measurements before release 0.3.0

These runs were made on the way to release 0.3.0, and most describe earlier code. [Performance](../docs/performance.md) has the current figures.
`bench/run.sh compare_peers` makes the comparisons with libsrt and librist, in about 20 minutes.

## Method

The host is a KVM guest with 32 AMD EPYC vCPUs, on a host that other guests share. The peers are Debian 12's
libsrt 1.5.1 and librist 0.2.7. All traffic is encrypted and crosses the [lab](../docs/lab.md)'s link emulator over loopback. A
stream is 27.5 Mbit/s in packets of 1,316 bytes, and every packet is checked. Tables list each round, separated by `/`, or the range.

A packet is missed unless it arrives intact within 20 ms of its slot; for the peers, of their median delay. Stalls of
the shared host therefore count as misses for everyone.

Today's protocol version is 4. [Fault and surge scenarios](#fault-and-surge-scenarios) and [Overload](#overload) name the version of each table; release 0.2.0 has version 2. Figures on this
page that name no version are from version 1. They predate the fixes in the [changelog](../CHANGELOG.md), and have not been repeated. In the medians of four scenarios, version 2 takes [from 3% less to 6% more CPU time](#cpu-time-by-role).

Debian's libsrt has no socket groups. "Two paths" is one connection per path, merged by the application, which costs what
a broadcast group does. Newer builds of either library may be considerably cheaper than these.

## Subscriptions per core

`--only fan-out`: feedrelay runs 15 s of `edge-density.toml`, in which its handshakes weigh more than in the [whole scenario](#whole-scenarios).
Each peer serves 30 receivers from three senders, which write in batches and have no upstream to pay for. The roofline is
`udp_roofline`: one core that only sends the same 47-packet batch to 1,000 sockets.

| Sender | Subscriptions per core | Missed | Packets checked |
|---|---|---|---|
| feedrelay | 569 to 592 | 0 | 293,011,580 |
| libsrt | 15 to 16 | 0 | 2,585,880 |
| librist | 30 to 33 | 0 | 2,585,880 |
| Roofline | 1,356 to 1,587, or 188 to 262 without GRO | | |

In the median, that is 38 times libsrt, 19 times librist and 42% of the roofline.

## Whole scenarios

```sh
scripts/build.sh && cmake --build build/release --target udp_roofline
bench/density.py edge-density peak-load     # or any other scenario; --help lists the variants
```

Every node and subscriber shares the 32 vCPUs of an otherwise idle guest. CPU time includes the kernel, start-up and
handshakes. [The journal](zero-copy.md) shows where the time goes.

| Case | Roofline | Admitted | Per edge core | Per relay core | Missed | Packets checked |
|---|---|---|---|---|---|---|
| `edge-density` | 1,802 / 2,168 / 2,221 | 3,000 | 577 / 833 / 795 | 493 / 731 / 695 | 20,355 / 0 / 0 | 607,707,401 |
| `lossy`: 3% access loss | 1,100 / 2,518 / 2,171 | 1,760 / 3,000 / 3,000 | 363 / 749 / 738 | 276 / 664 / 656 | 33,700,658 / 0 / 0 | 574,290,224 |
| `hot-feed` | 1,852 / 2,516 / 2,191 | 3,000 | 858 / 871 / 847 | 810 / 831 / 808 | 0 | 707,434,725 |
| `no-gro` | 364 / 371 / 319 | 1,000 of 1,000 | 202 / 183 / 200 | 186 / 170 / 186 | 0 | 206,644,353 |
| `mixed-payloads` | 2,535 / 2,207 / 2,365 | 300 of 300 | 241 / 211 / 233 | 164 / 144 / 159 | 0 | 109,044,864 |
| `peak-load`: **fails** | 2,286 / 1,793 / 2,016 | 7,019 / 6,362 / 6,872 of 7,500 | 625 / 610 / 634 | 438 / 432 / 457 | 0 | 1,891,165,212 |
| `final-match`: **passes 1 of 3** | 2,249 / 2,396 / 2,337 | 1,492 / 2,500 / 2,500 of 2,500 | 172 / 403 / 420 | 95 / 243 / 256 | 22,832,963 / 0 / 0 | 533,862,287 |

The first round ran on a busy host: the vCPUs waited 291 s for it, against 10 and 5 s in the other rounds. The three runs that missed
packets had stalls of 36 to 197 ms, and `lossy` had a release error of 273 ms. `peak-load` fails because it must admit every request.
The second run of `final-match` fails because some packets took over 5 s to be saved.

An edge reaches 32 to 38% of the roofline in `edge-density`, or 49 to 63% for receivers without GRO.

The same work takes up to twice the CPU time while other guests keep the host busy.

Cases outside the scenarios, with `feedrelay-lab run`:

| Case | Packets missed in each run |
|---|---|
| One feed of 600 Mbit/s, with keyframes of 3,400 packets | 0 / 0 / 0 of 802,524 |
| One feed of 1 Gbit/s, with keyframes of 5,700 packets | 0 of 1,333,664 |
| The same with keyframes of 9,500 packets, which exceed a [limit](../docs/inputs-and-outputs.md#limits-of-one-feed) | 2,743 / 0 of 1,337,541 |
| Four feeds of 27 Mbit/s on one path of 143 Mbit/s, with a 3 ms queue and 1% loss | 0 / 0 / 0 of 439,632 |

## Input of a relay

```sh
scripts/build.sh && cmake --build build/release --target input_bench
build/release/bin/input_bench --min 120 --max 440 --steps 4     # add --edge for an edge
TMPDIR=/dev/shm bench/run.sh large_feed --only beside-100
```

`input_bench` finds the most feeds of 27.4 Mbit/s that one relay receives with every packet intact and at most 250 ms late.
Its upstreams share the 32 vCPUs. These figures are from one round each, with protocol version 4.

| Role | Workers | Feeds | Gbit/s | CPU time per packet, ns | Packets checked |
|---|---|---|---|---|---|
| Gateway | 1 | 380 | 10.4 | 920 | 2,964,000 |
| Gateway | 2 | 720 | 19.7 | 1,036 | 5,616,000 |
| Gateway | 4 | 1,040 | 28.5 | 1,348 | 8,112,000 |
| Gateway | 8 | 1,440 | 39.4 | 1,501 | 11,232,000 |
| Edge | 1 | 365 or more | 10.0 | 961 | 2,847,000 |
| Edge | 8 | **Fails at 1,240** | | | |

Eight workers thus take 3.8 times the input of one. Part of the loss is the host's: eight separate gateways with 180 feeds each
took 1,111 to 1,270 ns per packet, and one gateway with all 1,440 feeds directly before them 1,346 ns.

`large_feed` sends 1.5 Gbit/s through `publish` and `subscribe`, beside 100 ordinary feeds, with two archives on tmpfs. On
the guest's disk, the archives could not write that much.

| Run | Lost | Late at the decoder | Missing from the replay | Packets checked | Other feeds: missed | Cores of `publish`, `subscribe` |
|---|---|---|---|---|---|---|
| `f36bd4c6` | 0 | 588 | Not checked | 1,994,680 | 0 of 16,015,698 | 1.02, 0.58 |
| `73ead0ac` | 0 | 0 | 0 | 1,994,680 | 0 of 16,015,698 | 0.87, 0.54 |

`scenarios/many-feeds.toml` **fails**, because it fills all 32 vCPUs. At `73ead0ac` it admitted 989 of 1,500 subscriptions, and
missed 14,849,337 of 94,159,728 packets. Gateways took 7.1 cores, edges 6.4, publishers 6.1, the load generator 4.8, ingests 4.6
and the emulator 2.4.

## Fault and surge scenarios

`feedrelay-lab run scenarios/NAME.toml` on real processes, all on one otherwise idle 32-core guest. A scenario that allows no suspension can count suspended packets as missed.

Protocol version 4 is `6dbf837`. Where version 3 (`7e57dec`) is listed, the two ran alternately, each with its own lab.

| Scenario | Version | Runs passed | Missed | Most suspended, % | Admitted, % | Packets checked |
|---|---|---|---|---|---|---|
| `tournament` | 4 | 1 of 1 | 0 | 0 | 100 | 155,646,506 |
| `standby-publisher` | 4 | 1 of 1 | 0 | 0 | 100 | 51,367,894 |
| `archive-faults` | 4 | 1 of 1 | 0 | 0 | 100 | 34,295,536 |
| `final-match` | 4 | **2 of 3** | 0 / 0 / 0 | 0 / 0 / 0 | 100 / 100 / 98.8 | 596,688,548 |
| `final-match` | 3 | **2 of 3** | 5,945,017 / 0 / 0 | 21 / 0 / 0 | 100 / 100 / 100 | 597,621,542 |
| `site-surge` | 4 | **0 of 3** | 36,176 / 0 / 0 | 0.1 / 0 / 0 | 81 / 92 / 94 | 3,461,317,547 |
| `site-surge` | 3 | **0 of 3** | 7,935,611 / 2,758,896 / 2,010,456 | 2.3 / 1.9 / 0 | 84 / 95 / 91 | 3,479,007,491 |

In the first round the vCPUs waited 162 s (version 3) and 95 s (version 4) for the host, and 4 to 22 s in the others. Version 3's load generator
itself misses keyframes in `site-surge`, so that difference is not the relays' alone.

`cpu-shortage` failed both of its runs at `2aae779`: 2,208 and 48 of 245 million packets were suspended too early or missed, and 67 and 64% of the subscriptions were suspended.
With protocol version 3 it passed twice, with 46 and 16%.

These scenarios last ran with protocol version 3. The last run of each row, and both of `repair-storm`, are from `863d291`, and the others from `5eead98`.
*Steal* is the most CPU time that the hypervisor took in any 2 s.

| Scenario | Runs passed | Missed | Most suspended, % | Admitted, % | Steal, % |
|---|---|---|---|---|---|
| `path-flap` | 1 of 1 | 0 | 0 | 100 | 3 |
| `slow-hosts` | 1 of 1 | 0 | 0 | 100 | 0 |
| `weak-subscribers` | **1 of 2** | 0 / 108 | 0 / 0 | 100 / 100 | 16 / 1 |
| `overload` | **0 of 1** | 0 | 2 | 44 | 12 |
| `repair-storm` | **0 of 2** | 7,129,647 / 24,453,010 | 55 / 39 | 82 / 100 | 40 / 27 |
| `join-surge` | **0 of 2** | 0 / 2,951,052 | 0.01 / 58 | 99.87 / 77 | 10 / 16 |
| `full-surge` | **0 of 4** | 0 / 110,160,221 / 36,201,678 / 82,641,786 | 0 / 51 / 41 / 40 | 32 / 18 / 10 / 22 | 6 / 25 / 61 / 17 |
| `thousand-nodes` | **0 of 2** | 324 / 12,080,177 | 0 / 16 | 30 / 58 | 25 / 6 |
| `thousand-nodes` on 22 cores | **0 of 2** | 5,838,329 / 2,404,870 | 10 / 1 | 50 / 11 | 1 / 23 |
| `weak-subscribers` on 14 cores | **0 of 2** | 6,759,482 / 9,245,896 | 58 / 52 | 90 / 48 | 0 / 0 |

The scenarios that need most of the guest's cores **fail**, by amounts that vary widely from run to run: see the [known issues](../docs/known-issues.md).
Release 0.2.0 missed 14,480,149 packets in `repair-storm` directly after its second run here, with 24% steal. `rolling-restart` has not run at full size since protocol version 1.

These scenarios last ran with protocol version 2. The counts are sums over the runs.

| Scenario | Commit | Runs passed | Missed | Packets checked | Backbone overhead |
|---|---|---|---|---|---|
| `narrow-paths` | `eba1931` | 3 of 3 | 0 | 472,082,709 | 1.087 to 1.088 |
| `low-delay` | `eba1931` | 3 of 3 | 0 | 93,046,652 | 2.22 |
| `relay-crash` | `7450d2c` | 3 of 3 | 0 | 738 million | 1.10 to 1.11 |

## CPU time by role

CPU seconds of version 1 (`2641e3d`) and version 2 (`eba1931`), run alternately on an otherwise idle 32-core guest, each with its own lab.
Every run passed and missed no packet.

| Scenario | Version | Edges | Gateways | Ingests | Publishers | All, with the lab | Backbone overhead |
|---|---|---|---|---|---|---|---|
| `tournament` | 1 | 137 / 114 / 109 | 89 / 74 / 69 | 38 / 32 / 30 | 34 / 33 / 31 | 458 / 413 / 387 | 1.085 to 1.086 |
| `tournament` | 2 | 124 / 118 / 125 | 80 / 76 / 78 | 35 / 34 / 34 | 37 / 36 / 36 | 446 / 427 / 436 | 1.086 to 1.087 |
| `low-delay` | 1 | 76 / 76 / 73 | 106 / 106 / 100 | 48 / 48 / 46 | 36 / 36 / 35 | 386 / 386 / 365 | 2.24 |
| `low-delay` | 2 | 78 / 76 / 76 | 98 / 95 / 95 | 52 / 50 / 49 | 40 / 39 / 39 | 387 / 375 / 373 | 2.22 |
| `path-flap` | 1 | 128 / 94 / 92 | 115 / 86 / 85 | 51 / 40 / 40 | 50 / 43 / 43 | 500 / 396 / 391 | 1.107 to 1.114 |
| `path-flap` | 2 | 98 / 92 / 100 | 92 / 87 / 92 | 44 / 42 / 44 | 49 / 47 / 49 | 420 / 398 / 424 | 1.112 to 1.119 |
| `narrow-paths` | 1 | 127 / 121 / 116 | 92 / 88 / 81 | 33 / 32 / 31 | 33 / 32 / 32 | 462 / 443 / 426 | 1.097 to 1.139 |
| `narrow-paths` | 2 | 128 / 129 / 139 | 86 / 87 / 92 | 34 / 34 / 35 | 36 / 36 / 37 | 460 / 463 / 491 | 1.087 to 1.088 |

In the median, version 2 takes 4 to 6% more CPU time in total, except in `low-delay`, where it takes 3% less. The ranges of the
totals overlap in every scenario. Publishers take 8 to 14% more.

The vCPUs waited 0.5 to 1.1 s for the host in each pair of scenarios, and 3.3 s in version 1's first runs of `path-flap` and `narrow-paths`.

Version 3 (`0fd1411`) took 468 / 448 / 505 CPU seconds in all for `tournament`, against 545 / 429 / 445 for release 0.2.0, run alternately. That is 5% more in the median, and within
the range. No run missed a packet. The vCPUs waited 4.5 and 6 s in the two slowest runs, and under 0.4 s in the others.

## Overload

```sh
bench/overload_curve.py old=OLD_LAB new=build/release/bin/feedrelay-lab
```

![Packets on time against offered load](on-time-against-load.svg)

Two simulated edges have the capacity for 60 subscriptions, and are not told so. The limit exists before a surge, or begins after
all have been admitted. *Old* is the previous release with the simulator's CPU model. The ranges cover three seeds, from 100 to 300% load.

| Limit | On time, % of capacity: old | New | Lost by the 24 oldest, of 2,965,824: old | New |
|---|---|---|---|---|
| CPU, surge | 97 to 111 | 95 to 101 | 50,624 | 0 |
| CPU, capacity loss | 79 to 100 | 93 to 100 | 452,121 | 0 |
| Uplink, surge | 58 to 98 | 84 to 96 | 288,837 | 0 |
| Uplink, capacity loss | 91 to 100 | 84 to 94 | 219,988 | 0 |

*New* is `3d535d1`, with protocol version 2. The old release counts packets of streams that have gaps. An uplink that is limited without notice is used to only about 88%,
because the edge keeps probing for its return.

The scenarios in `scenarios/small/` with protocol version 4 (`6dbf837`), under `simulate` with the seeds 3000 to 3039:

| Scenario | Seeds passed | Missed | Most suspended, % |
|---|---|---|---|
| `small-cpu-shortage` | 39 of 40 | 102 | 32 to 48 |
| `small-slow-hosts` | 40 of 40 | 0 | 0 |
| `uplink-shortage` | 38 of 40 | 546 | 16 to 51 |

The remaining figures of this section are from version 2.

With `uplink_mbps` five times too high, and a surge to twice the real rate within 2 s, existing subscribers lose nothing in 40 simulations, and 41 to 64% of all subscriptions are suspended (`scenarios/small/optimistic-uplink.toml` with `over_s = 2` and `duration_s = 16`).

`bench/core_loss.py scenarios/final-match.toml --at-s 11` takes a third of the cores away for 10 s. Of 199 million packets on 32 cores, one run missed 24, all at 11.4 s.
Another missed 1,130,284, suspended 10,942,744, and missed none from 1.0 s after the cores had returned. If every simulated relay has only 70% of the CPU time that it needs, 5 to 30% of the packets
arrive, and all do from 2.4 s after the shortage.

## CPU of one receiver

`--only receiver`: each passes a smooth stream from a clean link to a decoder over UDP, all three at the same time. The
spread covers 99% of the packets.

| Receiver | CPU, % of a core | Spread of delay, ms | Missed | Packets checked |
|---|---|---|---|---|
| feedrelay | 8.1 to 8.3 | 2.3 to 2.4 | 0 | 86,196 |
| libsrt | 18.0 to 20.1 | 3.0 to 3.6 | 0 | 86,196 |
| librist | 14.5 to 16.8 | 5.4 to 5.6 | 0 | 86,196 |

feedrelay's median is 55% of the cheaper peer's. About two thirds of it is
the cost of waking up and sending every 2 ms, and `--granularity-ms 3` saves a fifth.

## Missed packets against delay

`--only delay`: the three hops of `low-delay.toml` (20, 150 and 30 ms round trip; 0.5, 3 and 1% loss) with one feed and
one subscription. Each of the two backbone paths is cut for 5 s. The peers are tuned for delay: libsrt retransmits on
every loss report; librist has congestion control off, its round-trip estimate held at 10 to 15 ms, and a 250 ms peer
timeout. They carry a smooth stream, and feedrelay carries frames in bursts, with keyframes of eight times the mean.

feedrelay's lowest delay with nothing missed in three rounds is **135 ms**, of which 100 ms is propagation. Its backbone
overhead is 2.8 to 3.0 up to 260 ms, 2.3 at 320 ms and 1.3 at 650 ms. libsrt's lowest is 601 ms, and librist's 1,190 ms.

![Missed packets per million against delay](missed-against-delay.svg)

| Contender | Hop latencies, ms | Delay, ms | Missed | Packets checked |
|---|---|---|---|---|
| feedrelay |  | 110 | 10,048 / 7,495 / 4,929 | 185,504 |
| feedrelay |  | 120 | 0 / 139 / 138 | 189,090 |
| feedrelay |  | 135 | 0 / 0 / 0 | 191,915 |
| feedrelay |  | 160 | 0 / 0 / 0 | 191,549 |
| feedrelay |  | 200 | 0 / 0 / 0 | 194,431 |
| feedrelay |  | 260 | 0 / 0 / 0 | 192,805 |
| feedrelay |  | 320 | 0 / 0 / 0 | 192,776 |
| feedrelay |  | 650 | 0 / 0 / 0 | 193,535 |
| libsrt, two paths | 30, 150, 40 | 330 | 827 / 863 / 795 | 164,559 |
| libsrt, two paths | 40, 220, 50 | 420 | 23 / 14 / 19 | 164,559 |
| libsrt, two paths | 40, 300, 60 | 510 | 0 / 1 / 3 | 164,559 |
| libsrt, two paths | 60, 350, 80 | 601 | 0 / 0 / 0 | 164,559 |
| libsrt, two paths | 60, 400, 80 | 650 | 0 / 0 / 0 | 164,559 |
| libsrt, two paths | 80, 450, 100 | 741 | 0 / 1 / 0 | 164,559 |
| libsrt, two paths | 120, 800, 160 | 1,191 | 0 / 0 / 0 | 164,559 |
| librist, two paths | 30, 150, 40 | 330 | 1,348 / 1,315 / 1,680 | 164,559 |
| librist, two paths | 40, 220, 50 | 420 | 101 / 72 / 66 | 164,559 |
| librist, two paths | 40, 300, 60 | 510 | 25 / 21 / 8 | 164,559 |
| librist, two paths | 60, 350, 80 | 600 | 0 / 7 / 6 | 164,559 |
| librist, two paths | 60, 400, 80 | 650 | 6 / 4 / 7 | 164,559 |
| librist, two paths | 80, 450, 100 | 740 | 3 / 0 / 0 | 164,559 |
| librist, two paths | 120, 800, 160 | 1,190 | 0 / 0 / 0 | 164,559 |
| libsrt, one path, no cut | 30, 150, 40 | 332 | 1,620 / 1,717 / 1,633 | 164,559 |
| libsrt, one path, no cut | 40, 220, 50 | 421 | 34 / 24 / 25 | 164,559 |
| libsrt, one path, no cut | 40, 300, 60 | 512 | 2 / 1 / 3 | 164,559 |
| libsrt, one path, no cut | 60, 350, 80 | 601 | 0 / 0 / 0 | 164,559 |
| libsrt, one path, no cut | 60, 400, 80 | 652 | 0 / 0 / 0 | 164,559 |
| libsrt, one path, no cut | 80, 450, 100 | 741 | 0 / 0 / 0 | 164,559 |
| libsrt, one path, no cut | 120, 800, 160 | 1,191 | 0 / 0 / 0 | 164,559 |

## Lowest delay in simulation

`feedrelay-lab simulate` on `low-delay.toml` (100 ms of propagation) reduced to 3 venues, 6 feeds, 2 edges per region, 24
subscriptions with a Zipf exponent of 0.5, and 15 s; seeds 1 and 2. Each path is cut for 2 s. "Stalls" adds 3 ms of jitter
to every link, and every 330 ms pauses one tier of relays for 5 to 10 ms. The simulator charges nothing for CPU time.
These figures are from a build whose subscribers do not wait for a late repair.

| Delay, ms | Missed | Missed with stalls | Overhead | Packets checked without stalls |
|---|---|---|---|---|
| 110 | 0 | 111,380 / 93,744 | 2.85 | 1,659,309 |
| 120 | 0 | 34 / 138 | 2.81 | 1,659,309 |
| 135 | 0 | 0 | 2.81 | 1,659,309 |
| 150 | 0 | 0 | 2.81 | 1,659,309 |
| 200 | 0 | | 2.73 | 1,659,309 |
| 250 | 0 | | 2.94 | 1,659,309 |
| 280 | 0 | | 2.93 | 1,659,309 |
| 320 | 0 | 0 | 2.22 | 1,659,309 |
| 400 | 0 | | 2.19 | 1,659,309 |
| 500 | 0 | | 1.27 | 1,659,309 |
| 650 | 0 | | 1.22 | 1,659,309 |
| 900 | 0 | | 1.13 | 1,659,309 |
| 1,500 | 0 | | 1.11 | 1,714,673 |
| 2,500 | 0 | | 1.12 | 1,819,174 |

Each delay with stalls checks about 1,630,000 packets.

Below about 300 ms no repair round fits on the backbone, and [parity](link-protocol.md#parity) does the work. Bursts of loss
make it cost more bytes, and packets can still be missed during a cut:

| Delay, ms | Bursts of 10: seeds with misses | Missed | Overhead | Packets checked |
|---|---|---|---|---|
| 120 | 1 of 4 | 45 | 5.03 | 3,368,304 |
| 150 | 0 of 4 | 0 | 4.92 | 3,368,304 |
| 280 | 1 of 4 | 444 | 4.54 | 3,368,304 |
| 320 | 2 of 20 | 130 | 2.23 | 16,633,318 |

## Backbone bytes

`--only backbone`: 2.5 s of delay, two paths of 150 ms round trip and 3% loss, and one cut of 5 s in 25 s. The peers keep
their default repair, which sends the fewest bytes. Both directions count, and so do dropped packets.

| Contender | IP bytes per payload byte | Missed | Packets checked |
|---|---|---|---|
| feedrelay | 1.12 to 1.13 | 0 / 0 / 0 | 204,588 |
| libsrt, two paths | 2.24 to 2.26 | 0 / 0 / 3 | 164,559 |
| librist, two paths | 2.10 | 0 / 0 / 0 | 164,559 |
| libsrt, one path | 1.17 to 1.19 | 6,921 / 6,941 / 6,927 | 164,559 |

## What loopback cannot show

- On loopback the sender also pays for the receiver's softirq and wake-up. A network card charges neither, but adds its
  own driver, interrupts and line rate.
- A GSO batch crosses loopback whole. A card sends it as a burst at line rate, which a switch or a last mile with a short
  queue may drop, and how much GRO merges again depends on the receiver's card.
- Waking an idle vCPU is expensive in this guest, so processes that mostly sleep cost more than on bare metal.

## Independent verification

**No run on separate machines is free of violations.** In the two current ones no machine stayed behind, and all but one of the missed
packets lie in a measured stall of the receiver's own machine. One run has a false `uplink_saturated`. All runs are model-run, with feeds of 20 to 35 Mbit/s and a delay of 2.5 s.

### Separate machines

The `tournament` [scenario](independent-checker-rules.md#scenarios) ran on 29 AMD EPYC virtual machines with two to four cores each, whose speeds can differ by a factor of two. Traffic passes through a
tunnel on the machine's own cores, with a 1,500-byte MTU. The build is `013fd699` with a draft of the [catch-up changes](namespaces.md#builds).

| Packets | Seed 1 | Seed 2 |
|---|---|---|
| Published, saved and replayed | 2,105,647 | 2,198,404 |
| Released on time | 21,863,540 | 23,009,603 |
| Without a healthy path | 1,025,893 | 921,184 |
| Missed in a stall of the receiver's machine | 2,395 | 1,639 |
| Late in such a stall, by at most 0.5 ms | 9 | 501 |
| **Missed otherwise** | 0 | **1** |
| **Suspensions with a false `uplink_saturated`** | **42** | 0 |

All 176 subscriptions were admitted, and no other rule was broken.

| Violation | Cause |
|---|---|
| Missed or late in a stall | On four client machines in each run, a monitor at real-time priority stalled for 9 to 59 ms within 50 ms of the slot. No gap covers more than three frames. Seven of those eight had 194 to 864 stalls in the run; most others had under 25 |
| False `uplink_saturated` | **The product.** Five of a region's six sites were policed, each with its feeds on three edges. One edge confirmed a limit and shed load, for 12 s. Probably the other edges' simultaneous experiments relieved the policers. Only policed sites were suspended. [Later changes](uplink-experiment.md#sites-on-several-edges) make it rare in simulations, and have not run on machines |
| One packet | **Probably the product.** It did not reach the region's only unpoliced site, 6 s after the others were policed. The logs do not show why; an uplink experiment may have delayed its repair |

### Network namespaces

These ran on one AMD EPYC virtual machine with 32 cores. The new code is the same build, except where a note says otherwise.

| Scenario | Code | Seed | On time | Missed | Other violations |
|---|---|---|---|---|---|
| `tournament` | New¹ | 1 | 22,039,745 | 0 | None |
| `tournament` | New | 2 | 23,038,664 | 0 | None |
| `policed-clients`, at a fifth of the rate | `7e57dec` | 1 | 261,801 | **437** | **41 false `uplink_saturated`** |
| `policed-clients` | New¹ | 1 | 1,422,594 | 0 | None |
| `narrow-clients`, at 0.3 of the rate | `7e57dec` | 1 | 710,165 | **2,196** | None |
| `narrow-clients` | New | 1 | 2,390,826 | 0 | None |
| `narrow-clients`, with all relays on four cores | New¹ | 1 | 2,275,653 | **77,058** | None. The catch-up made relays suspend feeds for seconds, as `cpu_saturated` |
| `narrow-venue` | New¹ | 1 | 762,569 | **1,358** | **733 packets saved late** |
| `narrow-venue` | New | 1 | 768,877 | 0 | **90 packets saved late** |
| `slow-clients` | New¹ | 1 | 2,031,786 | 0 | None. 12 `signal_lost` came late while the client was starved, which the checker has excused since |

¹ `7b2fd35c` with the uplink experiment of `9a2a19dc`, and the draft without its change of the load meter.

The venue's missed and late packets were stamped within 0.3 s of the end of its CPU shortage. A backlog on its link takes up to 35 s to be saved.

During nine more runs the hypervisor withheld 2 to 8 CPU seconds per second, with stalls of up to 0.95 s. **None was clean.**

| Scenario | `7e57dec`, seed 1: missed; on time | New, seed 2: missed; on time |
|---|---|---|
| `tournament` | Not run | 808,013; 20,576,169 (seed 1) |
| `policed-clients` | 19,664; 1,284,411 | 3,514; 1,497,427 |
| `narrow-clients` | 275,195; 1,943,948 | 610,989; 1,394,357 |
| `narrow-venue` | 2,715; 761,274 | 110,710; 651,646, and 166,179 unsaved at the end |
| `slow-clients` | 47,669; 1,992,515 | 5,592; 2,106,462 |

The host's load differed between these runs, so they do not compare the versions. They do show that narrow clients and venues stay behind for seconds on hosts that lack CPU time.
On a quiet host, `7e57dec` did not stay behind. It logged no false warning of a small MTU either: that fix precedes it.

### Not checked

- More than eight feeds or 88 subscriptions, surges, random faults, and runs of over two minutes. The last runs of the whole tournament, with an earlier protocol, [missed 4.2% and 2.9%](independent-check.md#the-runs-on-256-machines).
- Narrow links and CPU limits on separate machines; clock and disk faults there; physical network cards.
- Standby publishers, backup encoders, SRT callers, draining, and several feeds in one `subscribe` process.
- Grants and revocation, and whether status, alerts and delivery records are true.
- A region without room, the order of suspensions, counter wrap, and replay of a time range.
- CPU limits under version 2 of control groups.

## Sizing

All are from a shared 32-core AMD EPYC virtual machine that was doing other work, over loopback, with a delay of 2.5 s.
CPU time includes the kernel. A real network interface changes the cost of sending, so measure on your own hosts.

They were taken with protocol version 1, and have not been repeated. Version 2 adds a heartbeat from every node to its gateways each
second, and [delivery records](#delivery-records). Gateways pay most for that during a surge: in `thousand-nodes.toml`, with
13,500 joins, they took 155 and 164 CPU seconds on `85048f5`, against 98 and 94 with version 1.

### Under load

`bench/run.sh size_nodes --only loaded-edge` separates an edge's costs. These figures are from one round with 1% access
loss:

| Subscriptions of one edge | Feeds | Bitrate | UDP payload sent | Share of a core | Private memory |
|---|---|---|---|---|---|
| 20 | 2 | 27.5 Mbit/s | 574 Mbit/s | 5.0% | 26 MB |
| 150 | 2 | 27.5 Mbit/s | 4,337 Mbit/s | 21% | 28 MB |
| 150 | 16 | 27.5 Mbit/s | 4,308 Mbit/s | 26% | 173 MB |
| 500 | 2 | 2.75 Mbit/s | 1,443 Mbit/s | 17% | 11 MB |

So a subscription at 27.5 Mbit/s adds 0.12% of a core, 16 kB and, with IP headers, 1.07 times its bitrate. A feed adds
10.3 MB and 0.4% of a core. At a tenth of the bitrate a subscription still costs a quarter as much CPU time, because it is
sent as many batches.

The figures for gateways are from `feedrelay-lab run scenarios/overload.toml`, which carries the tournament's feeds to
1,316 subscriptions. Those for ingests and the backbone are from `tournament.toml`.

### At rest

`bench/run.sh size_nodes --only idle-10 --only idle-100 --only idle-1000` runs networks with one slow feed and no
subscriptions. These figures are from one round. The CPU shares differed by up to a factor of three between rounds.

| Role | Nodes in the network | UDP payload sent | Datagrams sent | Share of a core | Private memory |
|---|---|---|---|---|---|
| Edge with 2 gateways | 10 | 4.4 kbit/s | 8.8 a second | 0.26% | 3.2 MB |
| Edge with 2 gateways | 100 | 3.8 kbit/s | 7.5 a second | 0.21% | 3.2 MB |
| Edge with 4 gateways | 1,000 | 1.4 kbit/s | 2.7 a second | 0.10% | 4.3 MB |
| Ingest with 2 gateways | 10 | 74 kbit/s | 38 a second | 1.0% | 3.2 MB |
| Ingest with 2 gateways | 100 | 70 kbit/s | 35 a second | 0.67% | 3.2 MB |
| Ingest with 4 gateways | 1,000 | 144 kbit/s | 70 a second | 0.80% | 4.3 MB |
| Gateway with 2 edges and 3 other gateways | 10 | 320 kbit/s | 230 a second | 3.0% | 3.4 MB |
| Gateway with 28 edges and 5 other gateways | 100 | 1,141 kbit/s | 519 a second | 5.2% | 4.0 MB |
| Gateway with 318 edges and 11 other gateways | 1,000 | 1,587 kbit/s | 1,109 a second | 7.6% | 7.8 MB |

Edges and ingests talk only to their region's gateways, so their cost does not grow with the network. A gateway's grows
mainly with the other gateways and its ingests, which it probes. Edges [report](admission-rules.md#edge-reports) less often the
more there are. In a region of more than 32 edges a gateway also probes each of them less often, down to every 2 s, and
[dormant](admission-rules.md#dormant-edges) ones not at all. The figures for 1,000 nodes are with every edge active.

## Inputs and outputs

`bench/run.sh time_endpoints` sends an evenly spaced stream through each protocol at both ends. These are percent of a
core, as the range of 3 rounds at 35 Mbit/s and 2 at 200, on the host described in [Performance](../docs/performance.md). SRT
and RIST are encrypted, with 120 ms of latency. The spread covers 99% of the packets. The figures are from protocol version 1;
SRT and RIST now take up to 1.6 times as much.

| In and out | `publish` at 35 | `subscribe` at 35 | `publish` at 200 | `subscribe` at 200 | Spread of delay, ms | Missed of checked |
|---|---|---|---|---|---|---|
| udp | 5–8 | 4–6 | 12 | 11–12 | 2.2–2.7 | 0 of 335,774 |
| udp, IPv6 | 5–7 | 5–6 | 12–13 | 11–12 | 2.2–2.6 | 0 of 335,774 |
| udp, multicast | 5–7 | 5–6 | 12–13 | 11–12 | 2.2–2.5 | 0 of 335,774 |
| rtp | 5–8 | 4–6 | 12–13 | 11–12 | 2.2–2.6 | 0 of 335,774 |
| srt | 20–34 | 13–17 | 55–69 | 46–54 | 2.2–2.8 | 0 of 335,774 |
| rist | 23–32 | 7–11 | 53–62 | 29–35 | 4.6–6.3 | 0 of 335,774 |
| pipe | 7–11 | 3–5 | 15–19 | 8–11 | 2.6–5.4 | 0 of 335,774 |
| file | 4–7 | 5–6 | 12–16 | 9–12 |  | Files identical |

## SRT from the edges

```text
LD_LIBRARY_PATH=DIRECTORY_OF_LIBSRT bench/media/srt_density.py
```

Streams of 27.5 Mbit/s with AES-128 and 3% loss, over loopback, from one core of a shared 32-core AMD EPYC VM. The figures
extrapolate the whole process's CPU time, in three alternating runs. The callers are the benchmark's own, which give libsrt's
feedback. Without GRO, as with libsrt's receivers, the sender's core also segments each batch.

| Sender | Callers | Streams per core: median (range) | Packets checked | Missed |
|---|---|---|---|---|
| Edge | 100 | 181 (150 to 222) | 7,836,300 | 0 |
| Edge, callers with GRO | 100 | 366 (330 to 392) | 7,836,300 | 0 |
| libsrt 1.5.7 in `subscribe` | 8 | 22 (19 to 23) | 626,904 | 0 |

Two [lab scenarios](lab-rules.md#srt-callers) mix callers with native subscribers. Each ran three times on a quiet 32-core AMD EPYC VM, and admitted every request.

| `feedrelay-lab run scenarios/…` | Load | Packets checked | Missed | Slowest first keyframe |
|---|---|---|---|---|
| `srt-surge.toml` | 350 single sockets, 150 groups and 1,000 native subscriptions at 8 Mbit/s with 3% loss. A tenfold surge, and two edge crashes per region | 113,066,381 | 0. Single sockets lost 2,730,162 while they reconnected | 2.7 s |
| `srt-join-burst.toml` | 1,000 callers at 2 Mbit/s within 2 s, at two edges with two workers each | 5,575,827 | 0 | 2.7 s |

## Standby publishers

`feedrelay-lab run scenarios/standby-publisher.toml` kills, pauses and cuts off the active publisher of 16 feeds in turn. With `1cba324`
on a 32-core VM, its 300 subscriptions missed 0 of 51,367,894 packets, the replays were complete, and the backbone overhead was 1.10.

`bench/scenario_families.py takeovers --first 8000 --count 600` fails 1 scenario, and misses 21 of 4,832,115 packets.

## Bonded uplinks

```sh
feedrelay publish --profile venue.toml --feed match-1 --input udp://127.0.0.1:5000 --interface eth0 --interface wwan0
```

`publish`, `subscribe` and `replay` use one path to each address of a node. With `--interface`, up to four times, they pair
each interface with each address instead, up to four paths for a node. Saving uses the same uplinks.
Saving and replay move to further pairs about 3 s after the first four have failed. The live feed never uses those.

Each interface needs a route to the nodes, such as the default route that DHCP installs; their metrics do not matter. No
routing rule and no privilege is needed. Linux drops replies on all but the preferred interface if `rp_filter` is 1, so set
it to 0 or 2. An interface must exist at the start. Later it may change its address, or vanish and return.

The paths are [bonded](link-protocol.md#paths) like those across an ocean. The one with the least loss and delay carries the feed, and the others
only probes, until it fails or is full. Uplinks that are each too slow add up. Their capacities are measured only under load, which
costs part of the delay at the start. While they have no room for two copies, the publisher tells the relays not to request one through
its other ingest. With a single uplink, it does so once its links to both ingests are full.

`bench/scenario_families.py slow-uplinks` simulates two to four uplinks at both ends, each too slow alone, with 1.3 to 1.8 times the feed's
rate in total, round trips of 5 to 100 ms and queues of 30 to 600 ms.

| Delay | Failed runs | Packets missed |
|---|---|---|
| 2.5 s | 0 of 260 | 0 |
| 1.5 s | 5 of 260 | 333 |

These failures are a [known issue](../docs/known-issues.md). With a delay below 2.5 s, give the uplinks more than twice the feed's rate in total.

## Archives

Measured on a 32-core AMD EPYC virtual machine with ext4 on a virtual disk, both shared with other work. Every replayed
packet was compared with its source, except where `feedrelay replay` is named.

| Save lag without faults, over the three lossy ocean paths of the scenarios | Packets | Median | 99th percentile | Maximum |
|---|---|---|---|---|
| 64 feeds | 3,329,404 | 455 ms | 664 ms | 816 ms |
| 24 feeds | 1,175,974 | 418 ms | 598 ms | 730 ms |
| 64 feeds, with four replays and a host stall of 27 ms | 3,329,126 | 512 ms | 1,991 ms | 2,584 ms |
| 64 feeds and 1,500 subscriptions, which exhausted the host's cores and missed half of the live packets | 3,263,933 | 3.5 s | 23 s | 26 s |

Each row is one `feedrelay-lab run` of `final-match.toml` for 20 s, without its events, and with 300 subscriptions unless stated. The three archives and all spools
share one disk. The first three runs missed none of 15.1 million live packets each, and no run lost a saved packet.
The time that `publish` [holds a PAT](../docs/inputs-and-outputs.md#where-a-subscription-starts) adds to this. Without any live
path, packets are saved from the spool within 3.6 s at a round trip of 150 ms, and 4 s at 300 ms (simulated).

The rest is from `build/release/bin/archive_bench DIRECTORY OPTIONS`. Replay figures include the handshake.

| Measurement | Options | Result |
|---|---|---|
| Synced writes | `--feeds 1 --gigabytes 2` | 580 to 730 MB/s |
| Restart with 1 GB stored, one run | `--gigabytes 1` | 0.14 s, 24 MiB, 2,880 index entries |
| Restart with 20 GB stored, one run | `--gigabytes 20` | 0.50 s, 24 MiB, 58,176 index entries |
| Replay of 73 s at 150 ms and 3% loss, three runs | `--feeds 4 --rtt-ms 150 --loss-percent 3` | 55 to 59 MB/s, 16 to 17 times real time |
| Replay of 291 s on the same path, six runs | `--feeds 1 --rtt-ms 150 --loss-percent 3` | 100 to 107 MB/s, 29 to 31 times real time |
| Local replay of 1,519,542 packets, three runs | `--feeds 1 --gigabytes 2` | 820 to 1,200 MB/s, 61 to 121% of the disk's read speed in the same run |

`feedrelay replay` of the same 2 GB ran at 990 to 1,140 MB/s to `/dev/null` and 770 to 840 MB/s to a file, six times each,
while `dd` read the disk at 1,270 to 1,750 MB/s. A live feed beside these replays missed 0 of 135,469 packets.

One thread serves all of an archive's bulk traffic. It needs 0.9 µs per packet, so all replays together get at most about
1,450 MB/s, which is less than half of a disk that reads 3 GB/s. This disk occasionally reads 2,100 to 2,500 MB/s.

A restart reads the index files and scans at most the last segment; the scan's buffer sets the peak memory above. The index
takes about 85 bytes per block, and a feed writes ten blocks a second at any bitrate: 190 MB per hour of 64 feeds until they are deleted, and nearly twice that while only two archives work. A running archive also buffers
what it writes and sends: up to 100 MB per replay or rebuild, and 590 MB at the peak of `archive-faults.toml`.

## An import of rights

2,000 holders with ten windows each, on three cores of a shared, busy AMD EPYC VM:

| Step | Time |
|---|---|
| The import's own work: reading, keys, signatures and files | 1.2 to 1.8 s |
| From then until they are in force on 1,000 simulated nodes with 3% loss between regions, while 1,500 subscriptions miss none of 1.6 million packets | 6.8 s of virtual time |
| The whole command on a live network of 8 real nodes | 5.6 s, or 3.4 s if all holders are amended |
| A node's start with those amendments, which add 1 MB to `network.toml` | 0.4 s |

```text
build/release/bin/lab_simulate_test --gtest_also_run_disabled_tests --gtest_filter='ImportTest.*'
```

The simulation charges no time for a node's signature checks, which take about a fifth of a core during the transfer.

## Response times

`bench/status_latency.py --edges-per-region 4` runs 122 nodes in six regions, with 400 feeds and the records of 50,000 subscriptions. These times are from four cores
that the nodes kept about 80% busy. No feed was on air, so the network view counted no subscriptions.

| Request | Time |
|---|---|
| `/network` | 0.2 to 0.4 s |
| `/report` of all holders | 1.3 s |
| `feedrelay report --client` | 2.3 s |
| `feedrelay report --format csv`, which fetches every record from 26 nodes | 12 to 20 s |

## Delivery records

Nothing of this runs per packet in a relay. Per subscription and second, the records take 11 µs of the relays' forwarding threads and
17 µs of the gateways' control threads, whatever the bitrate. That was measured with 15,000 subscriptions on an otherwise idle
virtual machine; [the journal](delivery-records.md#cost-within-one-run) has the method.

## Connections

```sh
cmake --build build/release --target connection_benchmark && build/release/bin/connection_benchmark
```

The ranges are of three runs on one core of a shared, busy 32-core AMD EPYC VM with OpenSSL 3.0. No sockets are involved.

| Operation | Cost |
|---|---|
| Handshake, at the acceptor; the dialler's is about the same | 700–900 µs |
| Resumed handshake | 290–360 µs |
| Memory of one end of a one-path connection, before it carries media | 1,170 bytes |
| Answering an invalid cookie | 310–550 ns |
| Tagging 47 packets for one of 1,500 subscribers | 340–700 ns |
| A subscriber's verification of 47 packets that are already hashed | 610–740 ns |
| Parsing and hashing a packet with 1,316 bytes of payload, at an edge or a subscriber | 420–590 ns in a run of 48, 990–1,190 ns alone |
| Encrypting or decrypting that payload | 260–280 ns |
| Sealing a 40-byte message for one of 1,500 peers | 230–275 ns |
| Sealing a 1,324-byte message | 300–360 ns |

A full and a resumed handshake, each with the round trip of a first request, take 200 ms on one path with a 40 ms round
trip. With 5% handshake loss each way, the 99th percentile of 2,000 simulated joins is 280 ms, or 360 ms if the loss
comes in bursts. The requests themselves are not subject to loss in this measurement.

## Large networks

| Scenario | Shows | Result | CPU time; memory |
|---|---|---|---|
| `games.toml` | 400 feeds, 996 nodes and 50,000 subscriptions through faults | Seed 102: none of 46,422,286 packets missed | About 35 min; 4.7 GB |
| `eight-regions.toml` | What eight gateway crashes and a cut path add to the backbone | Worst 2 s of overhead 1.48, from 1.13; none of 3,120,113 missed | About 20 s |
| `ten-thousand-edges.toml` | 3,000 subscriptions on 10,002 edges, most of them [dormant](admission-rules.md#dormant-edges) | None of 2,838,757 missed | 5.5 min; 1.2 GB |

The last one, with 334 and with 3,334 edges per region and the same subscriptions, once each:

| Busiest node | Gateway, 1,002 edges | 10,002 | Edge, 1,002 edges | 10,002 |
|---|---|---|---|---|
| Control datagrams a second, mean | 3,677 | 4,813 | 396 | 374 |
| The same, peak | 12,133 | 12,791 | 1,030 | 995 |
| Control peers | 361 | 590 | 44 | 50 |
| Media peers | 87 | 95 | 26 | 28 |
| Media in Mbit/s | 37.5 | 43.6 | 8.5 | 8.4 |

## The simulator

Measured on a 32-core AMD EPYC virtual machine whose load average was 40 to 80 from other work, with protocol version 1 and without
the [CPU model](lab-rules.md#cpu-time).

| Command | Packets checked, none missed | CPU time | Wall time | Memory |
|---|---|---|---|---|
| `sweep`, per seed | | 0.6 s | | |
| `simulate scenarios/three-hour-match.toml` | 7,110,945 | 53 s | 80 s | Heap of 7.8 MB after 15 minutes and 9.9 MB after 3 hours |
| `simulate scenarios/simulated-surge.toml --jobs 10` | 1,457,346,425 | 28 min | 10 min | 2.7 GB |

`simulation.heap_mb` in the report has twelve samples of the heap over the run. They include the lab's own histograms and
departed subscribers, but not its record of published packets.
