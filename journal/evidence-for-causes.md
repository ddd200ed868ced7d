# Causes only on evidence

**Problem.** A gap's cause was inferred from time windows around the gateways' events, with five tolerances of 0.5 to 5 s. Each fix moved a window and
broke another case. What remained: an encoder's pause billed the venue 5 to 8 s too much, an epoch of under 0.5 s counted as off air, and `network` was the
default whenever the subscriber knew no better. One killed duplicate process gave its holder an availability of 47% in the sample `records-7e57dec`.

**Invariant.** A cause needs a recorded fact about the same packets. Otherwise it is `unknown`.

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| What the publisher reports | Its last three segments of packets, with source timestamps and sequence numbers | Its silences: the time between two publishers is nobody's silence |
| How a span meets them | An anchor at each end, in the epoch's own timestamps. A span that lacks no packet overlaps no segment, whatever the clocks | Gateways' clocks with a smaller tolerance. All arithmetic in source time: two publishers' clocks differ |
| How an edge confirms a gap | It reports its shortages, and a gateway sets one flag in the span | An event per edge and feed: 3,840 open events in a backbone cut, which every report batch would scan |
| A dead duplicate | It ends if the same host still reports that feed. On another host it is an unknown period, with a warning | Ending it whenever the holder has another subscription: a cut second site would look healthy. ICMP errors: firewalls drop them |
| A standby's exit | Gateways keep a roster by spool, and end a lost feed once all have exited | The standby decides: [tried, and reverted](bugs/standby-exit-ends-no-feed.md) |
| Stored records | Marked legacy when read, and given the old rules | The new rules: past bills would change |

## Results

Real processes, one run each, on a loaded host. The lab's three runs had clocks that were wrong by up to 0.8 s.

| Case | Before | After |
|---|---|---|
| 1.5 s pause in a blackout that ends 1 s after it (virtual time) | 4.5 s `venue` | 1.55 s `venue`, the rest `network` |
| Uplink limited to half the feed's rate for 8 s | `network`, by reading | `venue`, 1,364 packets |
| Takeovers, a cut venue, a cut backbone | | 3,632 gap packets; the lab excused 3,632. None `unknown` |
| Killed, cut, throttled and paused publishers | | 3,208; the lab excused 3,228. None `unknown`. The difference is untraced |
| Cut access links, killed and paused edges, killed gateways, at a delay of 0.8 s | | 2,833; the lab excused 2,833. None `unknown` |
| An edge sheds 36 subscriptions | "the packets did not reach the subscriber's edges" | The edge and `uplink_saturated` |

The old rules were moved, so both programs read one file of 14,203 random legacy records: the totals, 5,825 gaps and the events of three periods were equal.

## What went wrong

- A subscriber that waited for its first keyframe after a venue's outage was 0.25 s beyond the event, in 1 of 96 schedules. That wait is now a state of its
  own, which inherits the cause before it.
- A silence's event ends a review after the first packet. It overlapped the next segment, and added 0.15 s to the venue.
- The new `unknown` showed why a slow access link had been billed to the network: a stall of the host interrupted the `last_mile` span, and the
  next one began with the default cause. It was 0.9 s of 34 s. The cause now outlasts such a stall.
- The third lab run cut both holders of one edge, and their gaps were billed to that edge. Failed links to two edges now outweigh that while another edge of the region serves its subscribers.
- That rule still billed the network when most holders of a region shared a failing carrier. Many failing links are no fact about the edge, so without lost heartbeats
  they are now `unknown`, with the event `shared_loss`. The cost: an edge that loses packets only towards its subscribers is not named either.
- The independent check (model-run) found three faults of this change. A killed subscriber's stored spans counted as its final report, which erased its
  downtime; they now only shorten the silence. A new cause within a second of another gap began at the first release after that gap, which billed
  released packets at a feed's end to the network. And `provisional` was false while a silent subscriber could still report.
- `provisional` was first written to CSV as `false`, which breaks an import that takes unquoted fields as numbers.

## What is still decided by time

- An edge's or region's outage explains a gap that began during it, until one delay and 5 s after its end. No record shows when a subscriber could have reconnected.
- Up to 1 s between an event and a segment belongs to that event.
- A shortage confirms the whole span that it overlaps. Edges sample their margins four times a second, so below a delay of 1 s a single lost packet can be `unknown`.

## Scripts that expected a guess

A killed subscriber was assumed to have ended at the feed's break, and the next match was `on_air`. It is now `at_risk` for up to an hour, with an unknown period.
Three tests expected a guess as well: `last_mile` for one failed link, 4.5 s of "recovery" billed to the venue, and a gap for the second of two silent
subscriptions after their holder had subscribed again.

**Cost.** About 60 bytes in each gap's record, 100 bytes in each record in memory, and up to 140 bytes in each request of a publisher.
