# The protocol of takeovers and handovers

[Standby publisher](../docs/standby.md) has what users see.

## Roles

A standby reports `queued` with the reason `standby`, then `ready`, and `accepted` when it takes over. `/status` has the flag
`standby`. It keeps 1.5 delays of its input in memory, plus its lead, and does not send it. Once it has heard no active
publisher for one delay, it saves that input and what follows, whatever its stream, until it hears one or takes over.
If the feed had no active publisher when it lost its ingests, it starts after two timeouts. It also saves what it has kept if a third process continues the feed
other than seamlessly. A [replay](../docs/replay.md) uses
such a recording only where the feed has a break or a loss.

A publisher that is replaced becomes the standby, with or without `--standby`, and so does one that restarts. The feed
does not move back by itself. To move it, stop the active publisher with SIGTERM; the other one takes over in the same way.
A standby that finds no active publisher takes over after 1.5 s. One that would start at a keyframe leaves the feed to another one that only
waits for its later copy of the stream.

| Reason in the log | Condition | Time at a delay of 2.5 s |
|---|---|---|
| `publisher_silent` | No ingest hears the active publisher, or it hears none | 417 ms; 625 ms if it still sends |
| `input_lost` | The standby has content that the active publisher has not published: its encoder is silent, or sends stuffing or damaged packets. With another stream, content that it only holds back does not count | 417 ms |
| `delivery_stalled` | Its messages reach an ingest, and its packets reach neither that ingest nor a gateway. The queue on the standby's own uplink has not grown with the stall, for two delays | 833 ms, or 1,250 ms if the queue at one ingest has grown with the stall |
| `input_incomplete` | In the same stream, which is no loop, it has skipped datagrams that the standby has | About 200 ms after it has them |

The timeout is a sixth of the delay, from 100 to 500 ms. With another stream it is half as long again, and at least a quarter of the
delay, because that switch is visible. The last two reasons are damped: a publisher that is replaced repeatedly waits twice as long
each time, up to 10 minutes. A standby without input does not take over. One whose input pauses just when the active publisher falls silent assumes
a fault on its own side. After the pause it waits as long again, up to 1.5 s or half of the delay. While a gateway reports to its
ingests, it waits only until the active publisher has been silent for two timeouts, and at least a quarter of the delay.

A standby that is partitioned together with an ingest must not cut what the active publisher still airs. So unless it has the same
stream, without a pause and no earlier than that one, it takes over only once its ingests have had a gateway for 0.4 s.

## Without a standby

A second publisher is refused with `feed_in_use` while any ingest hears the first. It is accepted once the first has been silent for 0.7 s,
or at once if the first was stopped, which still repairs its last packets. While a stopped one publishes what its SRT, RIST or pipe input had
received, the second waits. It also waits up to 10 s for an input or `--admin` port that is in use, and then exits with status 2.
The first keeps its `--admin` port until it exits, so a handover without a break needs another one.

With the same stream, the second continues after the first one's last payload, and otherwise by the arrival time. Its copy may be later by up to
30 s, and by no more than the first has run. To find that out, a publisher that starts within 30 s of its predecessor's last packet holds
its first input for a tenth of the delay, and for up to a third, at most 1 s, if the answers are late or the input has no anchor.

An *anchor* is a payload that has occurred only once in the last 30 s, so it is no padding and no part of a loop. The active publisher
lists the digest of one in 16, and of at least one in 40 ms, at every ingest. It retracts those that recur. The ingests look for the
successor's payloads in that list, and the successor finds the exact position by the predecessor's last 12 different payloads.
Equal payloads that are later by more than the list spans count as a loop, or as a file that is published again.

A publisher that returns after it was replaced ends its epoch before its successor's first payload, and repairs what precedes that. Then it is
refused, or continues in a new epoch if its successor has gone. If it returns after the successor's first slot, subscribers have reported
`signal_lost` and `tail_unknown`, and its last packets are only in the recording.

## Joins

The publisher that decides where its epoch continues the feed records that once, as an *epoch link*: the parent epoch and its last
sequence number, the epoch's own first one, the term, the spool, the offset between both clocks, and the join. Replay follows these links.
If the parent is a takeover of which nothing aired, the link also names that one's parent. If no ingest knows a predecessor, the parent is the last epoch of the publisher's spool.

| `join` in `epoch_changed` | Meaning | Cases |
|---|---|---|
| `exact` | No payload is repeated or skipped | A takeover or handover at an anchor; a step of the clock |
| `new_stream` | No payload is repeated | A takeover at a keyframe of another stream, or of the same one in other datagrams; a successor whose input has none of the predecessor's anchors; an overflow of the input |
| `estimated` | The position was chosen by time, so payloads may repeat or be missing | A loop; a takeover at a keyframe of the same stream; input that starts with the predecessor's padding, unless its next PCR is over 200 ms from that one's last; no answer from an ingest that knows the predecessor; a change between the two sides of a partition; a handover that is still undecided one delay after the acceptance |

`tail_unknown` is true if the previous publisher may have had further packets, which no `gap` reports. It is false after an exact join, and if that
publisher has named its last packet. An epoch that never airs has only a role: `standby`, `refused` if an ingest said that another
publisher had the feed, or else `pending`.

## Design

1. The active publisher sends *checkpoints*: a sequence number, and a fingerprint of the payloads before it. The
   fingerprint counts identical payloads, so it finds a position among null packets.
2. Each ingest answers a standby with its *view*: the active publisher, its checkpoints, and the gateways' *coverage*, which ends
   at the first packet that one of them needs and none of them holds. The ingests of a venue exchange views through the gateways.
3. The standby chooses the newest checkpoint within the coverage as the *cut*, finds it in its own input, and claims the feed
   with the next *term*. Once an ingest accepts, it publishes from there. So no packet depends on the failed publisher, or on an
   ingest that fails with it. If its own input was interrupted there, it cuts at the first later checkpoint that it has.
4. The new epoch names the cut. Every relay, subscriber and replay ends the old epoch there, whatever else it has of it.
   Only a subscriber that learns of a seamless takeover over a third of a delay late first releases what it holds. It continues after the successor's copy of
   the last payload, or by the slots if the successor lacks that.
   No publisher can send the packets before the cut any more, so a node that still lacks some avoids an ingest that lacks them too.
   If the replaced publisher had itself just taken over, and no gateway has heard of that, the new epoch also names its cut.
5. Every publisher that goes on the air, standby or not, takes the term after the highest that its ingests have known. Of equal terms the
   earlier one ranks higher. An ingest drops a publisher as soon as any view has a higher term. Two publishers that reach different
   ingests therefore do not both air, provided that one gateway reaches both ingests.
6. An ingest that restarts gets its view of a feed with a standby back from the gateways, which keep it for the delay plus 2 s.
   A new publisher waits for that until the ingest has run for 1 s, and up to 1.5 s for the other publisher to redial. It spools its input meanwhile.
7. Otherwise the terms are lost. So a publisher that returns from an outage never displaces one that is heard, whatever its term.
   The checkpoints are lost too. The standby keeps its own, and cuts there if no publisher has redialled after 1.5 s.

A publisher that was cut off has spooled packets after the cut. It saves them all, and sends only digests of the payloads that the archives
have from its successor. A [replay](../docs/replay.md) takes from them what the successor's input lacked, and continues with
them if they reach beyond the successor's end.

## Limits

- A takeover spends its timeout and the standby's round trips out of the delay, like an interruption of that length.
- Two publishers both air for as long as no gateway reaches both of their ingests. Neither can tell that from the other's failure.
  A replay follows the higher term, and reports `fork`. Subscribers that learn of a takeover late report a gap if its copy is the earlier one.
- A choked ingest causes a takeover if the gateways take a third of the delay to leave it. That costs packets only if the standby's own
  link is choked too.
- On a single uplink with 1.5 times the feed's rate, a change of ingest often costs packets.
- At the encoder's start, a standby whose input is earlier by more than its timeout takes over. It cannot tell that from a failed input.
- A dropout of the active input is filled only if the standby has its end within three quarters of the delay of its start. A pause of both inputs before it does not count.
- In a stream that loops byte for byte, two inputs whose lags differ by one period are equal. A publisher that starts during the loop assumes
  the nearer pass, and reports `estimated`.
- A dropout of the standby's input does not air if the active publisher is cut off for two timeouts just then. A replay has it.
- If the active publisher dies while no gateway reports, a standby that waits for one may only save the packets whose slots pass meanwhile.
- A publisher that restarts together with all ingests and their gateways takes the feed back. The standby's input of that time is only saved.
- A standby needs 0.6 s of contact with an ingest before it takes over. So if the active publisher fails together with all ingests,
  a downtime of over about 1 s costs live packets at a delay of 2.5 s.
- After an outage of all ingests, the archives have that time from both publishers.
- Without a standby, a successor with a later copy repeats the overlap live if that is only padding, if it is under 0.5 s and both inputs lose
  some of its anchors, or if no ingest that knows the predecessor answers within a third of the delay. It reports `estimated`.
- An input that is rewound by up to 30 s at a handover looks like a later copy, so the repeated part does not air.
- A pipe is read after 200 ms without a reply. What it delivers before the predecessor's end airs after that, 15% faster. What is older than 1.5 delays at the
  acceptance is only saved, as is all of it if the predecessor has ended over a delay earlier. A replay names that, with status 4.
- Use at most one standby. Several do not air together, but their race can delay a takeover.
