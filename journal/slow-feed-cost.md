# The cost of slow feeds on many small edges

## Problem

In `thousand-nodes.toml`, edges took 762 to 792 CPU seconds for 31 million packets. Their profile is flat, because every message
finds cold caches, so only fewer messages and wake-ups help. The question for a 32-core machine was where that time goes at the
peak, and what the edges' crash adds: reduced copies had not shown the collapse. [That bug](bugs/handshakes-sustain-a-collapse.md) has its own entry.

## Design

All of it applies only while an edge competes for its host's cores, and all of its feeds are below 1.5 Mbit/s. An edge with a
machine of its own has CPU time to spare, and would only lose slack.

| Change | Why |
|---|---|
| **Double ticks:** 172 ms in place of 86 | A batch of four packets costs as much as one of eight. A quarter of the ticks had no packet, and sent progress alone |
| The whole worker changes its tick, and only if every subscriber has the capability | The wake-ups are shared. Release 0.3.0 would fail the link after one lost tick |
| Packets that are read in the wake-up of a tick leave with it, and progress settles at once | Each would otherwise cost another 172 ms |
| A repair waits for the tick, unless under six ticks are left | After a failover, five rounds would miss a packet in about one run of ten (computed) |
| **Long bursts:** 120 kB or 32 ms, and no timer before the uplink is ready | A full edge woke 200 times a second to pace its uplink |
| A path's delay excludes the queue of the edge's own uplink, and its waits for a core | 22% of the batches took a path that was marked congested, although no access link had a limit |

**Cost.** A dead edge is noticed after 431 ms in place of 301. A packet waits 43 ms longer at the edge, on average. Up to 64 ms of a real
last-mile queue go unnoticed, until it loses packets or its subscriber limits the credit.

## Messages at the peak

Thousands a second, with 14,000 subscriptions and 450 joins a second. One run, with temporary counters, and an earlier version that woke every 86 ms.

| Between | Messages |
|---|---|
| Edges to subscribers | 82 batches with 612 packets; 17 probes of standbys; 12 other progress; 14 claim replies |
| Subscribers to edges | 54 reports; 15 claims; 14 delivery reports |
| Gateways to edges | 18 batches with 70 packets; 9 progress; 9 replies to reports |
| Edges to gateways | 11 edge and claim reports; 7 delivery batches; 6 heartbeats; 4 link reports |

Edges' workers took 7.8 cores for these, or 27 µs each, with 33,500 context switches a second. A third was in the kernel's sends and receives.

## What failed

| Attempt | Result |
|---|---|
| Waking every 86 ms in place of 43 | As many context switches, since full edges wake to pace their uplinks. Failovers took longer: 2.9 against 1.5 million packets missed in a shortened scenario, one run each, the first with 2.6% steal |
| Timing on virtual machines with ordinary CPU weight | Three of them had 18 to 27% steal at a third of the load, and admitted as few as 56 of 3,500 subscriptions |

## What stands in the way of 380 s

- At 27 µs a message, the minimum of about 11 messages per subscription and second still takes 4.5 cores at the peak. Claims and delivery reports
  inside link reports would remove 2.6 of the present 19. That needs a further capability, and was not built.
- With 1,500 subscriptions, the 954 edges already take 1.4 cores, or 110 s in a run. An idle one samples its state four times a second on two threads.
- A gateway sends each feed of an edge in a call of its own every 68 ms, and the progress in another. One call for all would save about 8% of it (estimated).

## Two of the changes, one by one

One region of `thousand-nodes` for 26 s without faults: 318 edges and 3,500 subscriptions on 32 cores. An environment variable switched each change off in one temporary build.
The three variants ran in turn, three times, with at most 0.1% of steal. No run missed a packet.

| Variant | Edges' CPU s | Load generator's CPU s | Gateways' CPU s |
|---|---|---|---|
| All changes | 56, 56, 53 | 52, 53, 47 | 23, 24, 22 |
| Without double ticks | 70, 75, 71 | 57, 62, 58 | 23, 24, 23 |
| Without long bursts | 59, 67, 65 | 47, 55, 54 | 21, 24, 24 |

Double ticks save 24% of the edges' time, and long bursts 14%. The change of the search was not timed by itself.
