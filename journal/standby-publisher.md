# Standby publisher

With the main encoder dead, a second publisher was refused 44 times. A successor could also not repair the dead publisher's
last packets, and did not know which of its own to send.

## Where the standby continues

| Option | Problem |
|---|---|
| Continue the same epoch | If one input lacks a datagram, one sequence number gets two payloads: a reused nonce, and archives that differ |
| A new epoch after the ingest's last packet | Holes before that packet stay, because only the dead publisher could repair them |
| The standby subscribes to the feed and compares payloads | A full copy on the venue's downlink. An ingest that no gateway pulls from has no packets |
| **A new epoch that names a cut in the old one, found by checkpoints** | Chosen. 20 small messages a second, and up to 100 ms of packets sent twice |

RTP sequence numbers are not used for matching. Content works for every input protocol, and the length of a run of identical
payloads is part of the fingerprint.

## Who decides

Two ingests have no majority, and do not dial each other. The gateways reach both, so they forward each ingest's view. The first
version sent that message with a type that relays drop. The lab and the video test still passed, because they cannot cut a single
link between a publisher and an ingest; `tests/node/standby_test.cpp` can, and failed.

## What failed on the way

Simulated, with `standby-publisher.toml` at 4 feeds and 12 subscriptions, and with the random seeds that have a standby.

| Fault | Cause | Change |
|---|---|---|
| Backbone overhead of 1.33, against 1.08 without faults | The publisher that was cut off for 8 s uploaded its backlog, which alone cost about 0.11 | Archives decline what they hold from the successor: 1.18 |
| 242 packets missed after a pause | Gateways had left the silent ingest, so no view showed what was missing, and the cut was too new | The standby keeps the last report. Links also open the new epoch at its cut. Together: 0 missed, overhead 1.12 |
| A publisher with 70% loss was replaced too late | The lag was sampled once per timeout | It is the age of the missing packet. A jump back is a join, and does not count |
| A choked ingest caused takeovers | It never heard that the gateway had left | A stall is judged by the ingest that is furthest ahead |
| Releases 21 ms late | A queue of 800 ms made a checkpoint seem new, and the first packets were stamped after it | A checkpoint's time follows the shortest transit |
| An input that failed for less than the timeout lost packets that the standby had | Only silence caused a takeover | The standby counts packets between checkpoints |
| After both restarted, they replaced each other within 6 ms | The second saw the first one's claim, and its input was still not covered | A new term restarts the timeout |
| Packets before the cut were missed although one ingest had them | A gateway had moved to another ingest, which offered the feed as healthy | That ingest's offer has a penalty while it lacks them |
| Half a second was released twice | A choked ingest relayed an old checkpoint after newer ones | Views are ordered by the publisher's own clock |
| A join lost its backlog | The cut was limited to half the delay | No limit. If no ingest holds the feed, the cut is a whole delay old |

The first `run` at full size missed 120,633 of 51,367,894 packets, in one stall of 170 ms of the subscribers, a second after the
first takeover. The host was busy, and the cause is not proven. Truncating an epoch then rebuilt its whole ring in every
subscriber; it now removes only the tail, and the stall has not recurred.

Of the random seeds with a standby, 14 of 621 failed before the last three rows, and 3 of 401 new ones (20,000 to 21,600)
after them. 20660 and 20884 are described below, and 20714 fails without any publisher fault.

With another stream, cutting at the newest checkpoint keeps up to 100 ms more of the old one. It also reports the dead
publisher's unsent packets as a gap, so both cases use the same cut.

## Where a replay leaves the successor

Just after a takeover, the replaced epoch can be saved further than its successor. The replay then continued with the replaced
epoch at the cut plus the successor's packet count. That assumes equal inputs, and `input_incomplete` means that they differ. In
seed 1887 the replay omitted 24 saved packets and claimed to be complete.

| Option | Result |
|---|---|
| Wait until the successor has caught up | Not built. It does not help if the successor has died, and a replaced publisher that still reaches the archives stays ahead |
| Report the replay as incomplete | Not built. After a successor's death the recording would be incomplete for good, with every packet present |
| Continue by timestamp | Not built. Two machines stamp one payload differently, so it repeats or omits a frame |
| **Fetch the replaced epoch's packets after the cut, and match payloads** | Chosen. Only if that epoch ends less than 1 s before its successor, or later |

The check was 60 simulations with an input outage of 50 to 500 ms and 25 replays around the takeover; in half of them one or both
publishers were then killed. 16 had a wrong replay before the change, and none after it. Two fail for another reason with and without
it: in the one examined, both publishers died 47 ms after the takeover, and the subscriber got no gap for the outage.

Archives first declined the replaced publisher's backlog by packet count. If the inputs differed and the successor died, that discarded
as many unsaved packets as the replaced input lacked. An offer now carries 16 bounds of its timestamps, and an archive declines only
what is also a second older than its last packet of the successor, which is the window in which a replay matches payloads.

## Input that the host dropped

In seed 20660 both publishers were paused for 2.3 s, and their receive buffers held 1 s. Subscribers got no `signal_lost` and no
gap for the rest. The invariant is that a heartbeat vouches for a silent encoder. After the pause, the publisher's heartbeats also
covered input that the kernel had dropped.

| Option | Result |
|---|---|
| Skip sequence numbers, so that the loss is a gap | Not built. Archives would wait for packets that never existed |
| A new epoch after every long stall | Not built. It would also interrupt an epoch whose input was buffered completely |
| Hold the heartbeat back until the input is read | Not built. The loss is known only with the first datagram after it |
| **A new epoch whose cut is the last packet, if `SO_RXQ_OVFL` shows a loss of more than 400 ms** | Chosen. The cut retracts the heartbeats. `signal_lost` came 0.4 s after the first empty slot |

The lab's emulated receive buffer now reports its overflow as the kernel does. The checker is unchanged. SRT and RIST inputs do not
report an overflow, and no epoch starts while the previous one is still being repaired.

## Packets before the cut

In seed 20884 a join started one keyframe late. Its backlog was before the cut, the ingest that had it was drained, and only a gateway
that its edges had left still held it. The invariant is that a node which lacks such packets prefers a source that may have them.
The other ingest's penalty for lacking them was added along every chain, so the gateway that held them offered 65 against the
ingest's 64, and was never asked. The ingest now sets a flag in its offer, and only a node that lacks the packets too turns it into a
penalty.

That seed fails only at commit `1cba324`, where this change alone fixes it. Its reduced scenario was therefore run with seeds 1 to 200,
which showed a second fault. An ingest with no packets reports the start of its request as its first missing packet. It then seemed
far ahead of the other ingest, whose hole was ignored. No ingest now counts as ahead of the publisher's newest checkpoint.

| Build | Failed seeds of 200 |
|---|---|
| Before | 12 |
| With the flag | 7 |
| With the flag and the bound | 2 |
| The same, with the flag as a bit (final) | 1 |

The second and third builds had the flag in a byte of its own. That lengthened every progress message, and `uplink-shortage.toml`, which has no
standby, then missed 2 of 694,456 packets; why one byte suffices there was not investigated. The flag is now a bit of the penalty, so
feeds without a standby send the same bytes as before.

The bound was not measured alone. Seed 161 has the second fault with a publisher that is still sending. A complete fix needs each
ingest to report the range that it holds. Seed 51 missed 4 packets in those two builds, for an unknown cause. Cutting a whole delay back whenever no
ingest holds everything was not built: subscribers drop the old epoch after the cut, and would need its replacement at once.

## The cut follows the gateways

The family `takeovers` fails the publishers in turn, often together with an ingest and a join. It showed that the invariant was wrong. An
ingest that holds a packet may be unable to pass it on, and with two ingests, no rule says which one's holes count.

| Option | Result |
|---|---|
| Each ingest reports the range that it holds | Not built. It does not cover a choked ingest |
| The successor repeats a whole delay, and each subscriber splices | Not built. Relays, subscribers and replay would each need the splice |
| **Each gateway reports the interval that it holds, in the epoch's timestamps** | Chosen. It needs no correction for transit times |

| Build | `takeovers` 0 to 299 | `standby-join-before-cut`, 200 seeds |
|---|---|---|
| Before | 4 | 4 |
| Cut by coverage | 0 | 0 |

1,500 fresh seeds then had 12 failures, and after their fixes the next 1,500 had 7.

| Fault | Cause | Change |
|---|---|---|
| 9 of the 12: up to 1,776 packets missed | A publisher that received nothing still sent its requests, so it was not silent, and served no new pull | It counts as silent half a timeout after its last acceptance |
| A lossy publisher was replaced late after a join | A backlog suspended the stall test for a whole delay, and the ingest furthest ahead hid the other's holes | A stall is growth of the lag, which both an ingest and all gateways must have |
| A replay repeated and omitted packets | A restarted ingest accepted the restarted main publisher, and told the active one to stand by | A publisher with a recent acceptance keeps the feed |
| 240 packets missed | The same acceptance replaced the checkpoints that the standby needed | A first-term publisher is active only once it is on the air |
| A standby with a gap in its input took over for a stall | The stall test ignored its own input | It requires a complete input |
| 5 of the 7: a join missed the successor's first packets | Its first keyframe was the last frame of the old epoch, and the release buffer then slept for 200 ms | It goes on to the next epoch |
