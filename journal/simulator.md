# A simulator that is repeatable and still reaches 1.5 billion deliveries

## Problem

Protocol faults must be reproducible from a seed, and the tenfold surge at full bitrate must be checkable without a
machine that moves 410 Gbit/s. All times below were measured while other work kept the 32 cores oversubscribed (load
average 40 to 80), once each, so they are upper bounds.

## Options

**One event queue.** Datagrams hold references to packets, and one send is one event. We expected about 100 ns per
delivery. `tournament` took 163 s for 155,656,613 deliveries in 12.5 million events: 1 µs per delivery. The profile was
flat. The top entry had 4.7%, the event queue 3.5%, packet reference counts 5.7%, and the link model 2.3%. With a heap of
1.5 GB and a different subscriber in every event, the likely cause is cache misses, which no local change removes. At
that rate the surge would take 25 minutes.

**Shards by region only.** The ocean gives 70 ms in which no shard can affect another, but only three shards. Not built.

**Shards with 1 ms windows (chosen).** Each region's venues, gateways and archives are one shard, because they share rate
queues; edges and subscribers get 30 shards each. A datagram between shards takes at least 1 ms, and is handed over
between windows in shard order. The division depends on the scenario alone, and a test compares one thread with three.
The price is 1 ms between gateway and edge, so small scenarios stay in one shard. A window waits only for threads that
took a shard: a barrier would wait for every preempted thread of a busy host.

`simulated-surge` then took 10 min on 10 threads (28 min of CPU; 1,461,306,814 packets, none missed). In a 4 s scenario
with 6,000 subscriptions, the busiest shard of each window and the serial steps added up to 13.7 s of 136 s of CPU, so
idle cores can give up to ten times. The regional shards were 5.6 s of that, and are the next thing to split.

## What the link model got wrong at first

A flow kept its order across every change. After `impair rtt_ms = 6000` was undone, new packets queued behind the slow
ones for 3 s more, so the path was unhealthy after the schedule said that it had recovered. Now packets sent after a
fault begins or ends may overtake, as after a route change.

Loss bursts are limited to 100 ms, which would lower the loss rate of a slow flow. Each run of delivered packets is
therefore drawn in proportion to the burst before it; `link_test.cpp` measures 3% at 40 packets a second.

## Random faults

Each fault marks one member of a tier as unhealthy from one delay before it begins until it has recovered, and is dropped
if that leaves a tier empty. A test checks 1,000 seeds against the checker's separate search for a healthy chain. The
first sweep failed 12 of 200 seeds. Five involved a relay that still answered but was choked, a fault that none of the
written scenarios has. Their reduced scenarios are in `tests/lab_simulate/regressions/`.
