# What the protocol does when CPU time runs out

## Problem

On one machine the surge scenarios did not degrade when the cores ran out: they collapsed, and stayed there. A
subscription to a slow feed costs almost nothing per packet, but about 10 to 20 µs per send, timer and wake-up.

## Feedback loops found

| Loop | Change |
|---|---|
| A late receiver looked like a queue, so batches shrank to 6 ms: two packets in place of 18 | Batches shrink only after loss, and never on a saturated worker |
| A lagging feed has a small margin, which shortened the batch timeout and the progress interval | With a delay above 1.5 s, both keep their long values |
| A late subscriber took its own lateness for its edge's silence, and failed over | The lateness of a review is not counted as silence |
| Unanswered pulls and handshakes were repeated at a fixed, high rate | Both back off, and a handshake is sent twice only at first |
| After an edge failed, all of its subscribers dialled a new standby within 0.8 s | Within 3 s, if the delay leaves time for a handshake during a failover |

## Steady cost

On a copy of `join-surge` with 4,000 subscriptions, one run each on a busy machine: renewing pulls every 750 ms in place
of 250, common ticks for slow feeds and fewer reviews together cut the edges from 35.0 to 30.5 CPU seconds, and the load
generator from 48.6 to 41.6. They were not measured one by one.

On a quiet machine, with `join-surge` shortened to 34 s, the first two changes in the table did not prevent the collapse
when three edges fail at about 14,500 subscriptions: 18.8 to 27.5 million of 72 million packets were missed before
them, and 5.1 to 26.7 million after (three runs each). In the four runs without contention from the host, no packet was
missed before that failure.

## The collapse was a storm, not a shortage

A copy of `join-surge` with 6,000 subscriptions on 16 vCPUs, about 55% busy, collapsed for good when all edges paused for
480 ms, which the promises allow. Counting the subscribers' datagrams by kind showed why: 60 cookie requests per
subscriber and second, where it normally sends 7 datagrams of any kind. Each row adds to those above it; one run each, on
a shared host, of 27.9 million packets.

| Change | Missed | Course |
|---|---|---|
| None | 14,417,058 | Never recovers |
| No TLS state before the cookie, fewer dials, dials cancelled when an edge returns | 12,895,516 | Never recovers |
| Slow retransmission of dials and claims; fewer reminders in reports | 1,059,780 | Recovers after 6 s |
| Unanswered pulls repeated after 125 ms, not 41; relays at nice 5, not 10 | 451,749 | Recovers after 5 s |
| A longer echo timeout; handshakes yield to waiting input | 683,999 | No gain that one run shows |
| Fail over only to a standby that has answered | 136 | Over in 1 s |
| Real-time load threads, and the cheaper edge of `edge-ticks.md` | 0 | |

The wrong guess was that handshakes were the cost. Once they were paced, the failovers themselves tripled the link
messages. A standby is probed once a second, so it looked healthy for longer than its primary, and everybody moved from
one stalled edge to another. The price of the last change is one round trip per failover. With the slower search, the
longest outage when 16 of 40 edges die is 1,260 ms in the fake region, where it was 600. Delays below 2.4 s keep the fast
search. `edge-search.md` describes the search that replaced this one, and has neither cost.

A pause of 3 s showed three more loops. Late answers raised the round trip estimate, which switched the slow search off;
it now goes by the minimum. Every subscriber dialled all gateways, on every path; it now dials two and pauses. And the
search never slowed down. Together, cookie requests fell from about 80,000 a second to 13,000 with 4,400 subscribers.

## When to stop admitting

An edge on a shared host is never 95% busy itself. It now counts the host's cores while it waits for one. The runs are of
`peak-load` cut down to 16 feeds on 16 vCPUs, one each. The host's speed varied by more than the options do.

| Rule | Subscriptions at the end of the joins | Missed | Packets checked |
|---|---|---|---|
| Stop at 95%, then grow by 4% a second | 3,925; 3,969 | 47.0; 40.7 million | 229.9; 231.1 million |
| Stop at 90%, then 4% a second (after the edge's cost had fallen) | 5,529 | 50.1 million | 371.4 million |
| Growth by headroom; no repairs at 97%; gateways at the lab's priority | 4,414 | 393,961 | 321,914,746 |
| The same with the utilization averaged over 2 s, and real-time load threads | 3,587 | 0 | 280,461,339 |

Utilization is a poor gauge near the top, because batches grow with the load: it stayed between 78 and 93% from 4,150 to
5,150 subscriptions. A fixed growth rate crept up to the limit, and the next path cut exceeded it. The chosen rule errs
the other way, and in its run the host settled at about 84%.

Saturation used to make an edge ask its standbys and failovers to move. With a whole host saturated, that would have sent
every subscriber dialling, so it no longer does.

## Collapse at full bitrate

`final-match.toml` once missed 76 million packets from its first second on. So did its network without faults on 24 vCPUs, where
the emulator spent 58% of its time in page faults: it read faster than it delivered, and grew to 10 GB. It now leaves datagrams in
the sockets while it is 5 ms late. Time zero could also come while relays were still touching their memory, and now waits for that.

The same network never recovered from a 7 s cut of all venue links, although it missed nothing without archives. Each row adds to
those above it; one run each.

| Change | Missed | Owed | Course |
|---|---|---|---|
| No copies or parity from saturated workers; synced spool pages leave the page cache | 33,380,285 | 99,175,633 | No recovery |
| Backlog limited to 1 Gbit/s per archive | 21,462,328 | 76,491,929 | No recovery, but disk threads no longer take 5.6 cores |
| Saturated relays add no standbys, at any delay | 78,219 | 65,080,769 | Recovers in 3 s, at 95% of the cores |

Every change of a pull's mode makes a progress message for all feeds of the link, so the standbys filled the gateways' first workers.

In `peak-load.toml`, worker 0 of an edge was 65% busy and the other two 43%, so admission stopped at 5,242 with the host at 75%,
and 144,991 packets were missed. With half a share of the subscribers for worker 0, 5,675 were admitted and 0 of 582,098,483 missed
(one run each). On another guest, that let admission fill the host, and the runs missed 65 to 125 million packets against 0.02 to 36
million before. Those runs predate the table above.

A later run admitted 700 queued subscriptions within 2 s at 84% of the cores, and then missed 1,268,701 packets. The host's load had
counted as 0 whenever a worker waited less than a fifth of the time. With a hysteresis of 20 s, the next run admitted 6,645 in time
and missed 0 of 628,170,463.

Two changes were taken back:

- Saturated workers sent no copies or parity. That had shown no gain, and was suspected when `repair-storm.toml` missed 1,903
  scattered packets after its links recovered. The guess was wrong: such misses recurred without it.
- The lab gave edges of 64 feeds a second worker. In one run each on a busy host, their CPU time rose by a fifth to a quarter, and
  `final-match.toml` collapsed all the same.

## Not solved

- Stopping admission at 90% of a shared host was too late on a guest that is full at 4,000 subscriptions. Alternating runs of
  `peak-load.toml` missed 117,858,661, 101,083,829 and 21,816,574 of 1,187,150,066 packets on `ab1efae`. `0302fb6` with 0.05 added to the
  host's load in `WorkerTuner` missed 20,564,289, 0 and 0 of 1,287,666,284. It also refused below the lab's 85% in two runs.
  [slow-host.md](slow-host.md) continues from here.
- When other programs take a third or more of the cores after admission, packets are missed: 6.8 million of 166 million
  and 10.8 million of 140 million in two runs that shared their cores by accident.
- 420 edges with 4,400 subscriptions on 16 vCPUs, 65% busy, had not recovered 8 s after all edges paused for 3 s. With
  edges at normal priority the dials end within 3 s, yet a quarter of the packets arrive. [thousand-nodes.md](thousand-nodes.md#why-it-collapsed)
  traces such a collapse.
