# One burst per subscriber and tick

## Problem

An edge reached 572 subscriptions per core on `edge-density.toml`, beside a roofline of 1,562, and `peak-load.toml` and
`join-surge.toml` exhausted the machine. A profile showed no hot function. The edge visited each subscriber 32 times a
second at full rate and 20 times at a tenth of it, and a visit took 45 µs: 27 in the kernel and 16 in the relay. The
sends push everything else out of the caches, so each visit found the link, the connection and both sockets in main memory,
at about 170 ns a line.

Eight of the 20 visits were not needed. Repairs were held for 80 ms and the tick was 86 ms, so each took a send of its
own. The progress timer was 2 ms behind the tick, so a worker that ran late sent twice as often.

## What a bare sender can reach

`udp_roofline` sends without pause from one thread, to receivers that read at once. A test program that sends only what
3,000 or 7,500 subscriptions need, from 4 to 12 threads, and has no protocol either, is slower. One 2 s run each, while the
roofline was 1,328:

| Sends per visit | Method | Subscriptions per sending core | Receivers, ns per packet |
|---|---|---|---|
| 2 | Copy | 1,046 to 1,198 | 214 to 287 |
| 4 | Copy | 1,140 to 1,299 | 201 to 278 |
| 8 | Copy | 1,417 | 187 |
| 2 | Zero-copy | 1,195 to 1,224 | 136 to 196 |
| 4 | Zero-copy | 1,234 to 1,311 | 115 to 132 |

Zero-copy here is `sendto` with `MSG_MORE` for one segment that differs per peer, which could carry the tags, and
`sendfile` for the other 45. That needs neither a socket per subscriber nor a second pass through the stack, which were
the objections in [cpu-cost.md](cpu-cost.md). But splicing 15 pages costs what copying them does. With receivers that
compare every byte, it saved 60 of 580 ns a packet for both ends together. It would also double the effect of loss, so it
was not built. [zero-copy.md](zero-copy.md) has the design that avoids both.

## Design

- With a long delay, all feeds of an edge leave at common ticks, and a link that keeps up has no timer: repairs and
  progress wait for the tick. The tick is not longer, because a repair round takes two, and two lost ticks must fit in the
  failure timeout.
- A tick of a fast feed is five sends. That is 60 ms of queue on a 40 Mbit/s last mile, so a path has to pass a probe first.
  The probe accepts only evidence for a fast path, so that a late host cannot turn bursts off and make itself later.
- The scheduler prefetches the next three links in stages, and their small vectors are stored inline.

## Result

`bench/density.py edge-density` on an otherwise idle 32-vCPU guest, alternately. The six runs missed 0 of 1,194,064,351
packets. The newer side also has cheaper handshakes and control messages.

| Commit | Subscriptions per edge core | Roofline | Load generator CPU seconds |
|---|---|---|---|
| `ff7cc5a` | 501 / 518 / 525 | 2,432 / 2,424 / 2,188 | 194 / 201 / 195 |
| `0443757` | 690 / 701 / 683 | 2,453 / 2,337 / 2,435 | 130 / 130 / 133 |

That is 28 to 30% of the roofline. On a second guest, one run each gave 572 and 762 beside rooflines of 1,338 to 1,589, or
about 52%. The roofline's one sending thread depends on the host far more than an edge does.

[density-gains.md](density-gains.md) times the changes one by one. Single profiles of cut-down scenarios, in steady state and beside
other work, gave:

| Step | Scenario | Edge cores | Load generator cores |
|---|---|---|---|
| Ticks, prefetching of links, the timer wheel and fewer feeds per load thread | 5,000 subscriptions at 2.75 Mbit/s | 3.31 to 2.90 | 4.43 to 3.26 |
| Prefetching of packets for staging, and of ring indexes | 2,500 subscriptions of 64 feeds at 27.5 Mbit/s | 4.08 to 3.81 | 4.39 to 4.31 |

An edge of `edge-density.toml` now spends 437 ns on a packet: 324 in `sendmmsg`, which is what the bare sender above needs,
and 100 in the relay, where no function has more than 1.5%. A third of the total is allocating, clearing, filling and
freeing the kernel's pages.

`peak-load.toml` depends on the host. One guest carried all 7,500 subscriptions at 88% of its cores in a shortened run, which
missed one frame of one subscription. The other was full at about 4,000. On it, three runs of `0443757` missed 4,285, 44
million and 50 million of about 460 million packets, against 357 to 370 million before. Why the same work costs that much
more there was not examined.

## What failed

| Attempt | Result |
|---|---|
| Sizing a tick's batch in full-size packets | Feeds of small payloads could not keep up: 6 of 600 random seeds failed, against 1 |
| Limiting a poll to 32 batches | With bursts that is 3.5 ms, in which worker 0 fell behind its input. Reports waited, and a joiner's first clock offset was 20 ms wrong. A poll now also ends after 2,048 packets |
| Treating the overflow from a burst like any other | A link that narrowed to 40 Mbit/s got batches of 6 packets for 30 s. Such an overflow is now forgotten after 1 s |
| Less pacing credit on links that have not passed the probe | No difference in loss at 37 Mbit/s with a 50 ms queue. The reports that suggested it were about holes that the edge was about to fill |
| The heap on huge pages | 3.50 against 3.52 edge cores |
| One message per `recvmmsg`, to keep the buffer in the cache | 277 to 297 ns a packet against 258 to 261 |
| Keeping a feed on one worker of an edge | Not built. Subscribers choose the worker, and hashing the feeds would leave the busiest worker about a third above the mean to save a tenth |

In simulation, 20 last miles from 37 Mbit/s to 1 Gbit/s with queues of 1 to 300 ms, narrow from the start or from the
sixth second, each missed 0 of 222,254 packets before and after the change. So did 226 random scenarios whose feeds were
scaled to 32 Mbit/s.

## Ticks starved paced links

With the ticks, `repair-storm.toml` missed about 3,700 of 165 million packets, stamped just after its links with 50% loss had
recovered. Copies with idle uplinks missed none. The suspects were the ticks' progress timeout, the deferred backlog and the
rule that turns copies off, and all three were wrong.

A trace of one link in a simulated copy with 300 subscriptions showed a permitted rate of 1.15 times the feed, and 0.5 to 0.7
times sent. After heavy loss its batches had three packets, and it got one turn per round, while the bursts of a tick made a
round last 40 ms. Any narrow last mile on a busy edge had the same fault.

A link whose batch exhausts its rate now goes into a queue that is served first, within its guarantee, and may overdraw the
uplink by 4 ms. That copy failed 2 of 3 seeds before, and 0 of 8 after (154,394,300 packets). Ordering all links by virtual finish
time would do the same, but lose the order by feed on which staging and prefetching rely.

On real processes, a few subscriptions still miss packets stamped up to 0.2 s after the recovery, in at least three of six runs. The
simulated copy passes 14 of 14 seeds, so the edge's CPU time is probably involved. That was not traced.
