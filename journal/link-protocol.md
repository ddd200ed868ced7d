# Link protocol

A link carries feeds one way over a [connection](connections.md) of one to four paths. This page covers media datagrams
and the messages that steer them. [admission-rules.md](admission-rules.md) and [bulk-protocol.md](bulk-protocol.md) cover the other messages.

## Media datagram

One datagram carries one packet. Integers are little-endian.

| Offset | Bytes | Field |
|---|---|---|
| 0 | 1 | `0x10`: media |
| 1 | 1 | Worker index, always 0 |
| 2 | 1 | Flags. Bit 0: keyframe. Bit 1: [parity row](#parity) |
| 3 | 8 | Epoch ID. The top 16 bits are the offset of its [RTP sequence numbers](../docs/redundancy.md#at-the-decoder), the next 32 are random, and the low 16 derive from those and the feed's name |
| 11 | 8 | Sequence number |
| 19 | 8 | Timestamp: the publisher's UTC in nanoseconds |
| 27 | 0–1,472 | Payload, encrypted by the publisher |
| last 16 | 16 | Tag, which differs for each peer, or zeros behind a [tag list](connections.md#tag-lists) |

Header and tag take 43 bytes, so 1,316 bytes of payload make a 1,387-byte IPv4 packet. Everything before the tag is the
same on every hop. [trust-rules.md](trust-rules.md#keys) describes the keys.

## Messages

A message is a type byte followed by its fields in the order of `src/core/wire/link_messages.h`. Integers are LEB128, signed
ones zigzag encoded. Strings and lists carry a count. Trailing bytes are ignored, so a later version can append fields.
Every message is complete in itself: none is acknowledged, and any may be lost.

| Type | Message | From | Contents |
|---|---|---|---|
| `0x01` | `LinkProgress` | Sender, on every path | Timestamps and counters of the path. For each pulled or queried feed: the sender's offer and backlog, the publisher's heartbeat and clock offset, new keys, [ended epochs](#epochs), the *settled* range, and the holes that the sender has itself |
| `0x02` | `LinkReport` | Receiver | The echoed timestamps and counters, the [credit](#credit), and a request for a train. For each feed: the mode, the range of slots, the missing packets, and the number and best rank of the subscriptions behind it |
| `0x03`, `0x04` | `PublishRequest`, `PublishReply` | Publisher, ingest | Every 250 ms: the feed, the current and previous epoch, and the times of the first packet, the last packet and the declared end. The reply has the verdict, delay and bitrate, the request's send time, the ingest's wall clock, and the position and age of the last packet of another publisher: this one continues its RTP sequence numbers, and starts after that payload. Requests also carry the publisher's [anchors](../docs/standby.md#without-a-standby), or a successor's probes. A publisher that was [replaced](../docs/standby.md#without-a-standby) gets its successor's first packet instead. With a [standby](standby-protocol.md#design) they are more frequent, and carry the term, checkpoints and the ingest's view |
| `0x3b`, `0x3c` | `UplinkProbe`, `UplinkProbeReply` | Edge, gateway | An index, with padding, and its echo. They measure the loss on an [edge's uplink](admission-rules.md#measured-uplink) |
| `0x3d`, `0x3e` | `CatalogRequest`, `CatalogReply` | Rights-holder, gateway | For `feedrelay feeds`: the feeds of the amended grant after a given name, as many as fit, with their states and windows |
| `0x3f` | `IngestReport` | Ingest, through the gateways | The ingest's view. The gateway sends it to the venue's ingests, with its coverage if the feed has a standby, and with its last packet if the ingest has had none since its start. That ingest then gets its own last view back |
| `0x05` | `LinkState` | Gateway | Its inbound links that are up, and their load, in independent parts of 64 links |

## Pulling and repair

1. The receiver names a feed and a mode: `live` gets media, and a [`query`](#queries-and-trains) only an offer. A pull ends unless it is
   renewed within 3 s, or half the delay if that is longer. At an edge it ends after twice the delay if that is shorter.
2. The request names a range of slots: the **margin**, which is the time until the first one, and a span unless the range is open. The
   sender starts there. If it lacks that history, it pulls from the same slot on. The first live request also lists the holes that the
   previous upstream left. Its *pull number* changes whenever the range grows, and the sender echoes it.
3. Each progress message states the settled range: packets that were sent long enough ago to have arrived by the slowest
   path in use, and that a repair could still deliver in time.
4. The receiver answers with the part of that range that it lacks, less the sender's own holes. It keeps no timer per hole.
   A report lists at most 160 ranges: the 40 oldest, the 40 newest, and 80 that continue where the previous report of the
   same round trip ended.
5. The sender queues those packets, except the ones that it has sent again since the progress message. While its paths are
   full, it also omits those that can still be in the queue of their path.

Loss, a lost tail, a cut path, failover and the catch-up after a join are all this one exchange. A receiver sends at most
one report per progress message, so loss cannot multiply reports. A report never travels past the relay that gets it.

A subscriber can start only at a keyframe. With a delay above 1.5 s, an edge therefore answers a request that names no epoch with the
interval around the first slot in which it holds every packet and none is a keyframe, and starts at its end. The subscriber checks that
the interval covers its own first slot. If it does not, its next request gets the skipped packets.

## Epochs

A node holds each epoch of a feed until 1 s after its last slot: at most 8, plus 4 per second of delay, up to 256. A message describes three of
them at most. If there are more, these are the newest, the oldest that the receiver has not completed, and a random one, and the request answers for the same three.

An epoch that has ended, or was evicted at the limit, leaves its sequence range in the feed's *history*, which keeps the last 256 in memory.
A sender repeats the entries, newest first, until a request acknowledges them. While they do not fit one message, it describes no epoch that is new to
the receiver. So after a blackout a subscriber reports the rest of its epoch, and every epoch in between, before its next release.

A subscriber enters an epoch at its first packet, or at its first slot if the encoder is silent. For that, the heartbeat carries the epoch's age until the receiver has listed the epoch.

A relay that starts to pull a feed takes the delay from its upstream and slews to its own, so that a restart during a change of `delay_ms` loses no packets.

## Queries and trains

A query asks how well the sender obtains a feed, or could obtain it. A sender that lacks the feed queries its best upstream, and all of them
if that one's answer is late. A subscriber needs a grant for a query, but no claim. [Routing](routing-rules.md#routing) describes the use of the answer, an *offer*:

| Field | Meaning |
|---|---|
| `penalty` | The sum over the links from the publisher on. 0 if all are healthy, 1,024 or more if one is untested, 2,048 without supply |
| `path` | The gateways on those links, at most 12 |
| `round_trip_ms` | Of those links together |
| `fetch_ms` | The part of it up to the first node that has the feed. 65,535 if a link on that part has no room for a duplicate |
| `is_busy` | The sender, or the upstream that it depends on, has many late feeds or a full uplink. The receiver does not hedge |
| `shortage` | CPU time or uplink, if a gateway or ingest of the chain has [shed](admission-rules.md#overload) the feed. The receiver does not hedge |
| `heartbeat_margin_ms` | Until the slot of the newest heartbeat that has reached the chain |

A relay whose configuration lacks the feed, as after a rejected reload, answers another node's pull or query with no supply and a delay of 0.

A choked upstream would truthfully offer what it cannot deliver, so a *train* precedes the offer: 20 ms of the feed's rate as 5 to 47
full-size messages, back to back, on each of the two best paths. The link passes if they arrive at 1.12 times the feed's rate. If jitter reorders them, the rate is a least-squares fit of their arrival times. It is suspect if every path has lost more than a quarter of them. A link
gets at most two trains per failure timeout, for all of its feeds together. A policer whose burst allowance exceeds the train passes it, and then fails on
the feed itself.

## Timing

`slack` is the time from now to a fresh packet's slot, less the delay of the remaining hops. With a delay above 1.5 s, those
count for at most a tenth of it.

| Quantity | Rule | At a 2.5 s delay |
|---|---|---|
| Wait for a full batch of 94 packets, which takes two sends | slack / 56. Below 800 ms, a frame or an upstream's batch leaves at once | Up to 40 ms. Feeds below 6 Mbit/s leave together every 68 ms |
| [Tick](#scheduling) of an edge, with a delay above 1.5 s | The failure timeout / 2.9 | 86 ms |
| Wait of a subscriber's repairs | Until the next tick or batch; none below 800 ms | Up to 86 ms |
| Progress interval | slack / 32, or slack / 72 with fewer than eight round trips of slack; down to a third of that on a busy link with several paths | 24 to 78 ms |
| Progress interval with a short slack | At least 20 ms where each batch ends with a progress message, 12 ms elsewhere, and 6 ms with fewer than four round trips of slack; in proportion below 200 to 240 ms. A lag does not shorten it further | |
| Wait of packets that fill holes, below 800 ms | For the next frame: a quarter of the slack beyond three round trips of the remaining hops, at most 25 ms | |
| Upstream failure | Silence for a tenth of the delay, from 60 to 300 ms, or no echo of this end's reports | 250 ms |
| Send rate | 1.16 + (*u* / margin)² times the feed rate, where *u* is 0.3 times the delay and at least 0.75 s; at most 2.5 times over a second | 1.26; 1.5 after a join |
| First keyframe of a subscription | The first whose slot is 1.4 s after the acceptance, or the delay plus 0.5 s if that is less, and 12 ms more for clock corrections | |
| Release | Aimed 1.5 ms before the slot, and at most 18.5 ms after it (10 ms after a stall of more than 40 ms). A later packet is reported as a gap. Packets behind a hole wait until 8 ms after their slot, unless the last second had a gap | |

## Paths

The sender estimates each path from the echoed timestamps and counters. Idle paths are probed too, twice a second with a
full-size message. On the idle links to the edges of a region of about 40 or more, only every eighth probe has full size.

| State | Evidence | Use |
|---|---|---|
| Healthy | | Ranked by loss and round trip |
| Damped | Works, but failed within the hold-down: 2 s, doubling with each recent failure up to 32 s | After the healthy paths |
| Lossy | More than 16% loss | Only if the better paths cannot carry 1.15 times the feeds |
| Congested | Queueing delay or jitter above slack / 24, at least 60 ms | The same |
| Too slow | A round trip above twice the time to a fresh packet's slot | Last |
| Small MTU | Five full-size probes in a row are lost while small ones pass | Only without another path, and then [in parts](connections.md#path-mtu) |
| Down | No echo for 3.5 progress intervals | None, unless no path is left. A gateway in another region gets no media after 300 ms of silence, or 600 ms with one path |

A path ranks with the lossy ones if its round trip exceeds a healthy or damped path's by a third of the time to a fresh
packet's slot, and by at least 267 ms.

Each path has a rate: its configured capacity, divided by load among the gateway links that share it, or less while it
shows congestion. A batch takes the best path that is within its rate, so load spreads only when it has to.
Until one of several paths has been seen to carry the link's feeds, its rate is what the slower paths leave of 1.2 times the feeds, and
grows with what it delivers. That does not apply with a slack below 800 ms.
After losses to a full queue, a batch is what the path carries in half its longest queueing delay, from 1 to 6 ms, or in
1 ms if heavy loss persists. An edge that is late for a paced link with a backlog makes up for at most 20 ms in one burst. One interruption per delay does not count as
loss, and the shares of a path stay as they were during an outage.

| Bonding | Fresh packets | Repairs |
|---|---|---|
| `auto` | One copy while two repair rounds fit before the slot. With one round, a second path carries another. With none, parity | One copy while three more rounds fit. With one or two, up to seven, spaced in time and over the paths. With none, parity |
| `backup` | One path, unless it cannot carry the load | As `auto`, on that path |
| `broadcast` | Every usable path, unless the link lags for lack of capacity. Parity as in `auto` | The same |

A round takes a round trip and 1.5 progress intervals, or a quarter of one where each batch carries progress. The last one
counts only with 24 to 32 ms to spare, for host stalls and lost messages. A path of limited capacity gets no copies and no
parity while its queue overflows or a backlog waits.

## Credit

A receiver limits what its upstream may send on each path, so that no queue stands between the two. A batch never exceeds the credit.
Within it, a link may always use 1.15 times its feeds' rate, or the credit's rate if that is higher. The *target* is a fortieth of the delay, and at least 40 ms.

| Step | Rule |
|---|---|
| Start | Credit is unlimited until a progress message is five targets late, or as little as two while the feeds lag. For a subscriber that includes the wait in its own socket |
| Limit | The bytes that the receiver has consumed or knows to be lost, plus what it consumes at its present rate, plus an allowance of half a target. The allowance grows with the feeds' lag. Every progress message gets a report, and the path carries no copies or parity |
| Probe | At the start, and once per delay if the queue stays above two targets, the allowance is withheld. Delay that remains is a longer route or other traffic, and no longer counts |
| End | After five targets without a queue. The sender ends a limit itself after a quarter of its packets' margin without a report, so a cut of only the reports stops no media |

Packets that are missing while the receiver's socket overflows are reported as drops. They are no loss of the path, and leave its batch size as it is.

### A site that cannot take all of its feeds

The feeds of one `subscribe` process share a budget (`src/roles/subscriber/site_budget.cpp`), ranked in the order of their `--feed` options.

| Step | Rule |
|---|---|
| The shortage is the site's own | Most feeds lag, and no edge serves them well. Either a queue delays the spare edges too, or the feeds have searched for half a delay. They then stop searching |
| Its capacity is measured | It grants 95% of what has arrived, and then more, until loss or a queue shows the limit. The granted rate grows quickly once more arrives, or while no served feed lags |
| The delay is spent first | Each feed's credit is the rate that brings all feeds to the same slack. A feed with a slow edge has no limit, and searches |
| The last feeds get the rest | At the floor: seven repair rounds, between a quarter and half of the delay. Feeds that fit stay there. The others are suspended with `receiver_saturated` when they run out of packets, the first feed too |
| They resume | In order, once the granted rate has room. A feed that proves not to fit is dropped again before its first release |

A late host has no delay to spend (`host_budget.cpp`). After about four stalls of 20 ms within a second, the site suspends a quarter
of its feeds at each further one. It resumes a quarter more after each 200 ms without a stall of 8 ms. Stalls that go on with only the first
feed are not the site's load, and limit nothing. Nor do those of a feed that has not released a packet yet.

## Parity

Packets that no repair round can reach are collected into blocks, for a quarter of their remaining time and at most
25 ms. The sender adds Reed-Solomon rows until the block survives both the cut of any one path and the measured loss (at
least 2%), except with a probability of 1e-10 if losses are independent. Any *k* datagrams restore a block of *k* packets.
A block of 48 at 3% loss takes 15 rows on its own path and 63 on a second. The spare rows leave in three instalments.
The sender also estimates the mean length of loss bursts, from the variance of the reported counts, and then sizes the
spare rows in whole bursts.

A row is a media datagram with flag bit 1, tagged like any other. It has the epoch, sequence number and timestamp of its
block's first packet, and goes no further than the link's receiver.

| Payload offset | Bytes | Field |
|---|---|---|
| 0 | 8 | Bit *j* is set if the block has the packet with the header's sequence number + *j* |
| 8 | 1 | Row index *i*, 0 to 191 |
| 9 | 11 + longest payload | The sum in GF(2⁸) of each packet's symbol divided by ((64 + *i*) xor *j*). A symbol is the payload size (2), flags (1), timestamp (8) and encrypted payload, padded with zeros |

- A row is 20 bytes longer than its longest packet: 1,407 bytes of IPv4 for 1,316 of payload.
  Payloads above 1,409 bytes, and blocks of one packet, are protected by copies instead.
- On each path, rows and delayed copies may add 1.5 times the feeds' rate, or 5 times below 800 ms of slack. On the best
  path they leave 1.2 times that rate to the other packets. Paths that cannot carry 1.6 times the feeds get none, except
  for batches of up to four packets.

## Scheduling

A worker releases each feed in batches, so that all peers get the same run of packets and only the tags differ. Within a
link the earliest slot goes first, repair or fresh. Between links, the order is that of [overload](#overload).

If a peer has had no margin for an eighth of the delay, after a blackout or on a link below the feed rate, the sender
continues with the packets that have two fifths of the delay left. The older ones follow, newest first, when nothing else waits. The packets stamped
in the last fifth of a delay before an outage ends are thus sent first and in order. It skips again whenever those packets have lost a tenth of the delay,
until the peer has regained its margin. That holds while the link is [short](late-skips.md): it delivers less than 70% of its feeds' rate. Within three tenths of a delay after that, the
margin at which it continues falls to a fifth of the delay.

With a delay above 1.5 s, an edge sends each subscriber one batch per tick: repairs, fresh packets and the progress
message.

A batch has at most 94 packets until the path has passed a probe: a progress message behind 94 packets that returns within
8 ms of the shortest round trip, which takes about 130 Mbit/s. A tick then leaves as one burst of up to 376 packets. A
queue of 25 ms, or loss to a full queue, ends the bursts until a later probe passes.

[Tag lists](connections.md#tag-lists) save CPU time and add 2% of traffic. They go to subscribers whose path has passed the probe, and
from a gateway to the nodes of its region. The link needs one path without recent overflow, more than 800 ms of slack, room for three
repair rounds in the delay, and an uplink that is less than 80% full.

With less than 800 ms of slack, a batch to a subscriber on a congested link is at most 20 ms of the path's rate. A pull
becomes live only from a [validated address](connections.md#paths-and-addresses), and a subscriber renews its pulls as soon as it
has answered an address token.

## Overload

Being late never increases the work per packet, or the number of messages, beyond a fixed bound.

| Invariant | How it holds |
|---|---|
| The cost per packet is constant | With a delay above 1.5 s, batches do not shrink below a tick, and wake-ups do not become more frequent, for a feed's margin, for utilization or for socket drops. Only a worker with spare CPU time forwards a nearly due packet before its tick. Copies and parity for lagging packets are limited to 5% of a link's load, and a late worker sends them only for repairs |
| A late wake-up costs no throughput | Rate limits credit up to 40 ms of a worker's lateness, except on a path whose queue has overflowed |
| Input goes first, and output never stops | A worker reads for at most 20 ms at a time. While input waits, it sends as many packets as it has read |
| Catch-up fits a narrow last mile | With a short slack, an edge sends a backlog evenly, and above 2.5 times the feed's rate only if its oldest slot requires that. An edge or a publisher sends no media to a peer whose report is overdue by a fifth of the delay. But an edge continues a running stream until the subscriber's claim has moved, since only the reports may be cut |
| Catch-up starves nobody | A link may send 1.25 times its feeds' rate. Beyond that it gets only the time that the others leave, and links that are not served get what remains |
| A shortage spends the delay first | Links take turns by the earliest deadline, which is the slot of their next packet less their *floor*: three repair rounds on the remaining hops, from a quarter to half of the delay. On an uplink whose rate is only [measured](admission-rules.md#measured-uplink), it is half |
| An edge's input and output lag together | While its output lags for lack of CPU time, its requests ask the gateway to keep each packet until four ticks before the edge can send it |
| A late worker needs fewer turns | Its batches span one to four ticks: the margin divided by five repair rounds, or by seven at 3% loss |
| The kernel drops no batch | A link whose route has no room in the host's queue keeps its packets, and that wait counts as a shortage of the uplink |
| A longer one hits few peers | At the floor, [shed](admission-rules.md#overload) subscriptions lose their service. At two thirds of it the others go by priority and admission time, and as many of the last ones are shed as then starve |
| A full uplink hits no peer alone | While its links lose packets, a worker shuffles their order in each tick |
| A slow worker is not taken for a dead one | A link that gets no turn for a tick gets a progress message, with up to 20 packets if it is served. Relays, and subscribers that lag or have no guarantee, see `kOverloaded` in it |
| A subscriber that waits costs less than one that is served | With a delay above 1.5 s, such a message from an edge that lacks CPU time announces a longer interval: four ticks, or 2 s for a link without a guarantee that gets no media. The subscriber's failure timeout grows by 1.5 such intervals. A shed subscriber dials no edge while the region has no room |
| A node blames no peer for its own lateness | Silence is measured up to the kernel's arrival time of the oldest unread datagram. A dead upstream is noticed later by as much as the input waits |
| Stale input gets one answer | A worker whose input has waited for 150 ms answers a run of reports, or of repeated claims, once. It sends no trains, reports `kOverloaded`, and answers dials with a [busy cookie](connections.md) |
| A shortage stops what only speeds up a failover | For 2.5 s after a worker was short of CPU time, links without a live stream get idle probes only, and a peer's query is passed on to one upstream. Link state is sent, and routes are computed, once per failure timeout after a burst of eight |
| An overloaded upstream gets few reports | Reports that change no pull and list no loss are a failure timeout apart |
| A long search costs little | After one delay, a query gets idle probes only, unless a subscriber is testing an edge that has the feed |
| Searches stop when they are the load | See [damping](routing-rules.md#routing), for gateways of a large mesh and edges of a large region |
| Queues are bounded | Feed updates for another worker are kept for one delay, apart from control tasks, which overtake them |
| Retries are bounded | A subscriber's repeated claims and its dials share one token bucket per edge. It dials a gateway at most twice a second |

[Admission](admission-rules.md#overload) describes how relays shed subscriptions and feeds.

## Clocks

The samples leave out the time that a message has waited in either end's socket, which `LinkProgress` carries for the echoed report.

Each receiver estimates its upstream's clock, and adds the offset that the upstream reports for the publisher. The
shortest round trip that a path has had counts as symmetric, and later samples only bound the offset, so queues and
route changes do not move it. After a change of upstream, the offset stays continuous unless the new round trip
proves it wrong. A subscriber follows its estimate at up to 2 ms per second, but is never more than 10 ms from it. Packets that a larger
correction makes late are a gap. All scheduling uses the
monotonic clock, and a step of the wall clock moves no slot. A step of the publisher's [starts an epoch](../docs/archive.md#timestamps).

That clock follows the kernel's only within 500 ppm of the raw oscillator, and counts the time of a suspend. A faster slew therefore acts like a step of
the wall clock, and a suspend like a stall of the process. A hypervisor that pauses a machine together with all its clocks leaves no such evidence:
releases can then be off by up to that pause for as long as the connection lasts.

Round trips cannot tell a queue that has drained from a direction that has become shorter. Other evidence can:

| Evidence | Effect |
|---|---|
| The round trip was steady and without loss for the last 3 s, in samples that span at least 1 s, or another path still agrees with the offset | A path whose round trip gets shorter does not move it |
| The offset has been within 3 ms of the two hosts' wall clocks for 5 s | A measurement that jumps away from them does not move it |
| After a steady round trip has become shorter, the new midpoint is within 3 ms of the wall clocks | It was a queue, and the offset is corrected |
| The kernels of the publisher and of this host report synchronized clocks (`adjtimex`) | The offset stays within the sum of their error bounds, unless the round trip refutes them |

An unsynchronized clock only decides between two measured offsets. Without synchronized clocks, asymmetry that is present from the start
shifts releases by half of the difference between the two directions. So does a queue that is present from the start, until it
drains. If its length is constant and it loses nothing, it is corrected only where both wall clocks are right.
