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

## Not solved

An edge refuses newcomers when its own workers are busy. It does not see that the whole host is, so with the load
generator on the same cores, admission goes on past the point where existing subscribers lose packets.
