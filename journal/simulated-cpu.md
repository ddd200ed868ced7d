# CPU time and host limits in the lab

## Problem

The tournament collapsed on 251 separate machines, and stayed collapsed after its cause had ended. The simulator could not
show that: work took no virtual time and hosts had no total bandwidth, so no saturation branch had ever run in it.

## The collapse

`scenarios/small/collapse.toml` reproduces it on the protocol of commit 63e9727 with the lab of ad16f5f. A sixth of 160
subscribers have too little bandwidth from 8 to 16 s. Each row is one deterministic run with 426,400 packets owed.

| Variant | Missed by healthy subscribers | Relay amplification | Backbone overhead |
|---|---|---|---|
| As committed | 26,624, in slots from 17.0 s until the sources stop at 30.4 s | 10.7 | 5.80 |
| With `media_cost_factor = 60` | 24,242, likewise | 10.9 | 5.76 |
| That, without weak subscribers | 0 | 1.04 | 1.92 |
| That, with weak subscribers but without host limits | 0 | 2.16 | 1.93 |
| That, with both but 6 gateways per region in place of 8 | 0 | 2.80 | 1.60 |

We expected the collapse to need CPU cost. Host limits alone suffice, given enough gateways to fetch from. The collapsed
simulation takes 37 s of CPU time, and the others 4 to 6 s. On the same protocol, `small-cpu-shortage.toml` missed 411,771
of 1,749,414 packets, and `small-slow-hosts.toml` none of 2,149,148.

## The model

- **Measuring the simulator's own CPU time** would include every computation, but is not deterministic. Not built.
- **Counting operations at the socket (chosen).** It needs no hook in the product. It misses computation without I/O, such
  as the ranking of upstreams on which a real collapsed gateway spent 39% of its time.
- **A backlog under 4 ms delays nothing.** Delaying every call would add an event per call, and change the timing, and so
  in effect the seed, of every regression scenario. With the threshold, all 79 passed unchanged.

`bench/calibrate_cpu_model.py` ran six workloads under both modes, on a 32-core AMD EPYC virtual machine with a load
average of 10 to 30 from other work. The first guess (30 µs per wake-up, 1.5 µs per received packet) gave 21 to 74% of the
measured time. The least-squares fit is not usable as it is: received and sent packets are collinear, so it set two or three
of the six costs of each role to zero. The committed costs are round numbers near its sums. In a second set of runs:

| Role | Simulated CPU time / measured, lowest to highest workload |
|---|---|
| Ingest | 0.90 to 1.09 |
| Gateway | 0.81 to 1.48 (the highest is a burst of handshakes) |
| Edge | 0.65 to 1.06 (the lowest receives eight feeds for eight subscribers) |
| Archive | 0.73 to 0.99 |

The measured times include start-up, which the model lacks. One workload that guided no cost: both edges of a region with
300 subscriptions of 27 Mbit/s are throttled to 50% for 10 s, at commit 5bed61c. Of 17,036,100 packets, `run` missed
6,465,530 and `simulate` 6,150,745. Both delivered under 5% for 8 s. The edges used 7.8 and 7.2 s of CPU time.

## Scaling scenarios down

With a tenth of the subscriptions and 6 slow feeds, an edge's modelled time went mostly to receiving, which suspending
subscribers does not reduce. The small scenarios therefore keep the subscriptions per feed and edge, have 3 feeds, and
multiply the cost of media datagrams by 90. Without any fault their backbone overhead is 1.47 and 1.34, against 1.08 and
1.07 at full bitrate, and their limits are higher by those differences.

## Throttling real processes

A cgroup's `cpu.max` needs a privilege and has a minimum quota of 1 ms, which is more than a small node uses in 10 ms. So
the lab sends SIGSTOP and SIGCONT. The kernel advances another process's CPU clock only at context switches and ticks, here
every 4 ms, so polling alone would overdraw a small quota several times. A process that exhausted its last quota is
therefore stopped by time too. A busy loop limited to 0.1 cores used 0.1001.

## What `run` cannot count

Links within a region bypass the emulator, so `relay_amplification` lacks their bytes. Sending them through it would add the
traffic to all edges to the emulator's load in every run, so only a scenario that sets `max_relay_amplification` does.

## Clients, shared cores and steal

Runs on separate machines had clients that stayed behind, and 1,000 relays on one host collapsed after a stall. The model had
no client CPU time and a core for every worker, so it showed neither.

- **A run queue of whole calls** was not built: a worker with long calls would get a larger share than one with short calls.
- **Processor sharing (chosen).** Each runnable thread advances at the same rate, which costs one ordered map per host. The first
  version counted in whole nanoseconds. Short steps then rounded to no progress, and an overloaded host never ran again.
- **Clients** use an ingest's costs, and 1.5 µs per payload. At 2 and 27 Mbit/s, that gave 0.58 and 0.96 of a real subscriber's
  CPU time, and 0.78 and 0.85 of a publisher's. They pay only in scenarios that mention their CPU, so other seeds keep their runs.

The protocol without backpressure, with seeds 1 to 3:

| `scenarios/shortage/` | Missed | Owed | Pattern |
|---|---|---|---|
| `relays-on-shared-cores` | 26,822 to 96,193 | 0.6 to 0.7 million | Until the end of the run, with nothing suspended |
| `shared-host-stalls-at-peak` | 2,143 to 5,143 | 0.6 to 0.7 million | For 4.5 s. With seed 1 and one core, the stall alone or the crash alone costs nothing |
| `venue-host-stays-behind` | 3,597 to 4,705 | 206,136 | For up to 1.3 s after the excused time. None without archives: the saving backlog competes with the live one |
| `site-short-of-cpu` | 21,349 to 31,963 | 342,160 | For as long as the shortage lasts, with nothing suspended |

We expected a subscriber to stay behind after losing its CPU time. In the model it recovers within one delay, even at 90% steal. The real
machines were limited in their receive path, which `site-stays-behind` models as a link with a long queue.

## The venue's host that stayed behind

The misses of `venue-host-stays-behind` came from the model. It gave the saver a thread of its own, and so half of the publisher's
share of the cores, while `publish` runs both on one thread. The live thread still paid for all input, and did not run from 8.0 s to 15.6 s.

| Change | Missed |
|---|---|
| None | 4,660 (seed 1) |
| The saver pauses its fetches while its host runs it late | 1,712 to 2,808 in 12 seeds, and packets were saved too late |
| **One thread for both, as in `publish`.** The publishers use the same 3.7 s of CPU time | 0 in 20 fresh seeds, of 206,136 owed in each |

The pause was dropped, because real processes gain nothing from it. A real `publish` of 21 Mbit/s with three archives was held to a share of its
usual CPU time with SIGSTOP, in one run each:

| Share for 5 s, and for the next 14 s | Without the pause | With it |
|---|---|---|
| 55%, 55%; and 40%, 80% | None of 64,000 missing | None |
| 15%, 100% | 7,342 missing, 1 of them stamped after the 5 s | 7,815, and 34 |
| 15%, 130% (two runs) | 8,996 and 9,053; 61 and 125 | Not run |
