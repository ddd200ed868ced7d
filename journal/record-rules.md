# How delivery records and the network view are collected

[Delivery records](../docs/delivery-records.md) and [Monitoring](../docs/monitoring.md) have what users need.

## How it works

```
subscriber ─► edge ─► its region's gateways ◄═► other regions' gateways
                              └─► archives ◄─────────────┘
```

- A subscriber divides its time into *spans* of one state and one edge. Each second it sends the current span's totals, and the
  finished spans that no gateway has acknowledged. It sends only durations, and the source timestamps at which a gap begins and ends.
- While it reaches no edge, or no gateway acknowledges those spans, it stores them in a [file](../docs/configuration.md) each second. The next run with
  that profile and feed sends them. The time since the death of a killed process stays `unreported`.
- A publisher reports its *segments*: the source timestamps and sequence numbers of its packets between pauses of over 1 s. A gap is laid
  over them by those timestamps, so no clock decides whether a packet was missed.
- An edge reports when a feed's margin was below 0.5 s or half the delay, and when it lacked capacity. A gateway confirms a subscriber's span by that.
- An edge batches the reports without decoding them, and adds the name, serial and validity of the client's certificate. It repeats a final report for ten
  minutes, at doubling intervals.
- Every node sends its gateways a heartbeat each second, and an edge four. If a region's edges times its gateways are 64 or more, only the first gateway that the edge hears gets all four. A [dormant edge](admission-rules.md#dormant-edges) sends one per dormant interval, and is unreachable 3 s after that. Any other edge or a venue is unreachable after 1.5 s, and other nodes
  after 3 s. A shorter silence of an edge is an event if a subscriber lost its link then. An ingest also passes on each publisher's segments and its end.
  The first reachable gateway of a region records the events and the silent subscribers. The other gateways relay the
  edges, ingests and regions that it cannot reach: an edge that one of them hears is up. A gateway that hears nobody records nothing.
  One that hears nobody after its start, like a newly added one, leaves the records to the others until it has heard its region's nodes and all regions, or no further one for 30 s.
  It does not wait if a node knew it before its start, or if the records that it has copied show no other leader in the last 5 s.
- If the first gateway pauses or restarts around such a silence of an edge, the others record that event.
- An ingest lists its venue's feeds each second, so a gateway that has missed a reload still records and shows an added feed. Another gateway passes on an added venue. A removal is recorded too.
- Gateways and archives copy each other's changes. Of two versions of a record, all keep the same one, so the order does not matter. A
  gateway holds the last 24 hours in memory, at most 250,000 records, and gets them back after a restart. A holder with more than an eighth
  of them displaces only its own. Beyond 100,000 in a day, each of its connections adds three a minute, and its subscribers
  then report one gap per minute with all missed packets.
- Twice a second, each gateway spools its region's subscription records in a [directory](../docs/configuration.md), from which a restart restores them. It keeps them until an
  archive has been in contact for a minute. Without that contact it spools events too, and three edges and three ingests remember that time.
- After the restart of a region's last gateway, the network's state is `unknown` until each of its subscribers has reported or is known to be silent, for 3 to 4 s.
- After a start, or a minute without a gateway, an archive copies the files from the day before that outage on from every other archive, through the
  gateways, at up to 3 MB/s each. With a new disk, that is all of them. Until it has them from each, it is unhealthy. It does the same
  when a region's records continue after an interruption of 23 hours.
- A closed record never changes. A gateway writes events only once it has copied what its peers have, and continues another gateway's
  events in records of its own.
- Causes are assigned when the records are read, from the subscriber's account and the events, delay and regions of that time.
  Records of release 0.2.0 lack the last two, and are read with today's.

## Completeness

`complete_until` is the time up to which the totals are known to be complete, or null if that is before the period. If it differs
from `to`, the report is still printed, standard error names the cause, and the exit status is 1. A period ends when the command starts, at the latest.
For one that has just ended, the archives ask all regions for their running totals, which takes 1 to 3 s. Closing the records for `--to` takes
about 3 s more. A region does that for five new values of `--to` at once, and then for one every five minutes; until then the totals are `provisional`.

| Cause | `complete_until` |
|---|---|
| A region is down, cut off or not started, or an archive serves a backup | That region's last record, or the last totals of a subscription that was running then. The command waits 10 s for a region that was in contact |
| The answering archive has yet to copy files from another, which does not answer | The start of the first such day, unless the period begins after its outage |
| Gateways have evicted records before an archive had them, after 24 hours or beyond 250,000 | The start of the event `records_lost`, which has steps of 15 minutes |
| All gateways of a region were down together, and their spools do not [verify](#interruptions) that time | The start of the event `records_lost`, or of the hole in a subscription's records |
| A day's file is missing between two others | The last record before it, if a region kept its first gateway meanwhile |
| No archive answers, or none can read a [file](../docs/formats/records.md) of the period | Null |

To get exit status 0 from a stopped network or a backup, pass its `complete_until` as `--to`. Remove a region that is out of use from
network.toml.

### Interruptions

To an archive, a region that was down looks like one that recorded alone and then lost those records. Such a time is `records_lost` until one of these holds:

- One of the region's gateways has run throughout, neither paused nor isolated.
- Each gateway has returned with its [spool](#how-it-works). One that has been added or removed since does not count.
- The last leader has returned with its spool within four minutes, and all edges have run throughout.

A restart, an upgrade or a crash therefore leaves the totals complete if the gateways have a persistent [state directory](../docs/configuration.md). To accept the loss of
a gateway that never returns, remove it from network.toml within a day.

## Causes

A party is named only on a recorded fact about the same packets. The first row that applies is the cause.

| Cause | Evidence |
|---|---|
| `venue` | The publisher's own account has no packet for these slots, and it had not ended the feed. Or the packets could not leave the venue: the publisher was lost, no ingest was reachable, or the ingests lacked what they had requested |
| `host` | The packets had arrived and the process ran late, or the process had been frozen |
| `output` | The output did not take the packets, gave them up for a receiver, or had no receiver (`no_receiver`). An output that has never had one counts only while no other output of the feed has |
| `network` | The subscriber's edge reports that it lacked the feed or capacity then. Or that edge or its region was down when the gap began. Or over two thirds of the edge's subscriptions lost packets on their links, and the edge lost heartbeats too (`edge_impaired`) |
| `last_mile` | The subscriber's links to two edges had failed, and none worked for a fifth of the delay. A link that loses packets which its edge holds has failed |
| `unreported` | The subscriber has not reported for 3 s, and its holder has no other subscription of the feed. Its access link is cut, or its host is frozen or dead |
| `unknown` | None of these: for example, only one link failed, or no node confirms the subscriber's account. It replaces `last_mile` if over two thirds of an edge's subscriptions, of two holders or more, lost packets on their links (`shared_loss`), and in a live view that is not current. With a delay below 2 s, the live view also says so for the first 2 s after a fault |

The gap of a [suspension](../docs/admission.md) has its `reason`, and names the edge. It is the holder's for `receiver_saturated`, and otherwise the network's.

A subscription that has no packet 2 s after its acceptance has a gap, unless it only waits for a keyframe. After an outage, that wait
is a part of the gap.

A feed is **off air** before its first packet, and after its publisher has ended it. That is no gap and raises no alarm. A publisher ends
its feed on SIGTERM, SIGINT or the end of its input, but not after an input error, and waits up to 2 s for the ingests to acknowledge that. To end a feed, stop the publisher before the encoder.
While no ingest is reachable, the archives pass on the end, unless a standby still has input.

Any other end is a `venue` outage, whatever restarts meanwhile. It lasts until an active publisher sends or exits in order, or until every publisher
of the match has exited in order, as a standby too. A restart with the same `--spool-dir` counts as the same publisher.

An edge reports for its SRT receivers, with [rules of their own](../docs/srt.md#records).

Records that an earlier release stored keep the causes and totals that commit `7e57dec` gave them.

### Unknown periods

A dead process and a cut-off one both send nothing. When a silent subscriber returns, its own account replaces what was assumed.

| Situation | The report | `feedrelay status` |
|---|---|---|
| The holder has another subscription of the feed | Unknown | A warning |
| The feed has been off air for more than 4 s since the silence began | Unknown while the feed is on air | A warning in that time |
| The feed has ended, and a standby or a replaced publisher that had input is not heard | Unknown instead of off air, with the event `standby_lost` | The feed is `unknown` |

Each lasts an hour at most. A subscriber's silence also ends with its grant, or when its holder subscribes to that feed again.

## Limits

- Only the subscriber sees its releases. A modified client can falsify its own counts, and lengthen a gap that an edge confirms. A gap that it invents is `unknown`.
- A gap appears within about a second, and a silent subscriber 3 to 4 s after its last report. With a delay below 2 s, a report can change
  the cause of a gap that began less than 2 s ago.
- Loss at either end of a link looks the same. A failed link to one edge is therefore `unknown`, also in a region that has no second edge.
- Holders whose access links fail together, and who are most of the subscriptions of two edges or of a region, look like a fault of those edges. Their gaps are `unknown`.
- A publisher that reaches no node looks like one that is switched off, so a match that it has not begun to air counts as off air. `publisher_heard_at`
  in the [network view](../docs/monitoring.md) says since when none has been heard.
- Changes of state reach all archives within about 2 s. Running totals follow within a minute, or when a report asks for them.
- Records that only one gateway has are lost with its disk. That is unnoticed if a subscription lasted only seconds, all of them while that gateway reached neither
  an archive nor its peers, and its edge or its subscriber is killed too. It looks like any other crash of that gateway.
- A gateway's spool that is restored from a snapshot counts as complete. Delete it before the gateway starts.
- At its first start after release 0.2.0, an archive copies the files from its oldest one on. Earlier days count as deleted. To copy them too, stop it, write a line `0 NAME` for each other archive into
  its `delivery/pending-copies`, and start it.
- A subscriber that is killed loses the totals of its last second or two.
- Before its grant expires, a subscriber stops 250 ms early by its own clock, to send its final report. After a revocation, its edge
  accepts that report for 10 s, and the time until the subscriber exits is no gap.
- A venue that no running gateway of its region has in its configuration cannot air, and has no events.
- A revocation ends a silent subscriber's gap when its region's first gateway learns of it.
- Times are those of the gateways' clocks. Their difference lengthens or shortens a gap only for a subscriber that has not heard the publisher yet.
- [Record files](../docs/formats/records.md) are never deleted, and `report` holds the records of the whole period in memory. An archive sends them in parts of 1 MiB.

## A process's health

| Problem | Meaning |
|---|---|
| `feed F has no signal` | The process requests the feed, and its publisher's heartbeats do not arrive |
| `feed F has a signal but no packets` | The publisher runs, but no packet has arrived for 2 s. Usually the encoder is silent |
| `no upstream link is healthy` | Every node that this process could pull from is unreachable |
| `uplink NAME reaches no node in use`, `path N to NODE is down` | A client has lost one of its [uplinks](../docs/redundancy.md#uplinks) |
| `input N has no content: STATE` | A publisher's main or [backup encoder](../docs/redundancy.md#a-backup-encoder) is `waiting`, `silent`, `stuffing` or `damaged` |
| `no link to an ingest is healthy` | The publisher is cut off, or its uplinks are too slow for the feed |
| `the output has just missed packets` | A subscriber has had a gap in the last 3 s |
| `it has suspended subscriptions (REASON)` | An edge lacks CPU time or bandwidth for what it has admitted |
| `a worker has not run for N s` | A forwarding thread is stalled |
| `the node is draining` | After SIGTERM, or with `draining = true` |

Archives and clients add their own, such as a failing disk or a queued subscription. A node is also unhealthy when the cause lies upstream, so do not restart it on a failed health check. Between nodes, losing one of several paths is not a health problem; it raises an alert.

A feed that is off air, or has started at a node in the last 2 s, makes no node unhealthy and raises no alert. A client that waits for it is unhealthy, because it cannot tell.
Nor can a node whose region is cut off from the venue's. It raises a critical alert only if no other gateway knows that the feed is off air.

## How a gateway sees the network

While `/network` is being read, the gateway asks for summaries about once a second over the existing authenticated connections. It asks its own region's nodes and every other gateway, and one gateway of each other region answers for that region. With 1,002 nodes and 64 feeds, one refresh puts about 37 kB on the backbone, and 5 bytes for each waiting requester, however many browsers watch that gateway. Nothing is sent while nobody watches. A region that does not answer is asked for through the other gateways, so it stays visible while only its direct paths are cut.

`/network` has the `state`, the counts of subscriptions, and the arrays `problems`, `regions`, `requests`, `paths`, `venue_links`, `feeds` and `nodes`. An unknown or unlimited value is `null`. A request returns the summaries at hand and starts the next refresh, so repeat it until `settled` is true.

## Repairing a damaged file

An archive that reads damage copies the files from that day on from all other archives, and then rewrites the damaged one.
If none had an intact copy, with every record that is still readable in the damaged one and every time of its activity file, it creates the empty file `YYYY-MM-DD.records.lost`. So does an archive that needs the records of such a file.
Reports within a day of that one then fail, until an intact copy is fetched. To accept the loss, or after restoring the file from a backup, remove that marker on every archive.
An archive creates the activity files that earlier releases did not write. For each part of such a file that is already damaged, it adds a record without a subject, which
an intact copy has to cover: from the frame before the damage to the one after it, or to midnight if the order of the frames does not show that time.
A copy waits while its source cannot read a file, except after a restart of under a minute during which every region kept its first gateway.
If that error is permanent, remove the file that the source's log names.
