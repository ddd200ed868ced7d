# One exchange for loss, failover and joins

## Problem

A receiver cannot tell from a hole in the sequence numbers whether a packet was lost on this link, is still missing
upstream, is on a slower path, or waits in the sender's queue. Guessing wrong costs either time or duplicates, and at an
edge one ocean loss becomes a report from every subscriber.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Receiver timers per hole, as in SRT and RIST | A timer and a retry count per hole, and a reorder wait that must cover the slowest path and the sender's pacing |
| Per-path packet numbers and acknowledgements, as in QUIC | Exact, but the sender keeps a record per packet and peer, every subscriber acknowledges all the time, and failover still needs requests by sequence number: two mechanisms |
| The sender says what has settled; the receiver answers with what it lacks | Chosen |

The receiver keeps no state per hole, reports are bounded by progress messages whatever the loss, and a new upstream is
just a sender whose first report is long. Batching and smoothing are decided per feed and not per peer, so that all
peers get the same run of packets.

The first build passed `tournament`, `relay-crash`, `repair-storm`, `path-flap`, `narrow-paths` and `low-delay` in
simulation with 150 subscriptions, at backbone overheads of 1.091, 1.143, 1.098, 1.098, 1.115 and 1.926.

## What went wrong later

- **The start of a pull as a margin.** The sender converted it with an estimate of the report's age. Half the round trip
  was too little on an asymmetric path, and left a hole unrepaired for good. The whole round trip was safe for one hop,
  but around a cycle of standby pulls each hop asked for a little more, until every gateway fetched a whole delay of
  history. A pull now carries the source timestamp, which needs no estimate. Without a 6 ms allowance at its origin, 62
  of 1,200 random scenarios failed, because a missing packet shares its timestamp with the rest of its frame.
- **Loss taken for congestion.** At a low bitrate one burst exceeded the 8% threshold, and capped the link at 1.15 times
  the feed rate just when it had to catch up. Loss now counts only together with a queue, or beyond the size of a burst.
- **Short queues.** A batch larger than the queue loses its end, and with it the appended progress message, so the
  sender saw neither loss nor delay. Progress is appended only while it is seen to arrive, and a link that has
  overflowed keeps its batches at 6 ms for 30 s.
- **Earliest slot first after a blackout** sends packets that only just make it, loses them to the first queue, and
  stays at that edge. A peer that already has a gap now skips a tenth of the delay.
- **A path counted as down when its queue grew,** because its echoes aged. It now counts as down when they stop.
- **A full report hid the new holes.** After 50% loss a receiver has thousands of holes, and listed only the oldest 160,
  so a packet lost just after the link recovered was never requested in time. A report now lists the oldest and the
  newest. That took the failures of one scenario from 15 to 7 of 24 seeds; a faster recovery of the rate, and no moves
  between two degraded edges, took them to 0.
