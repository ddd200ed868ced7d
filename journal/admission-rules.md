# The rules of placement, admission and failover

[Admission and overload](../docs/admission.md) has what users see. Three services in `src/control/admission` decide who is served where: the *directory* on every gateway,
*admission control* on every edge, and the *edge selector* in every subscriber. All their state is rebuilt from periodic messages.

## A join

1. The subscriber dials a random gateway of its profile, and the next one if three round trips pass without an answer. A
   gateway or edge that has sent its [cookie](connections.md) gets 300 ms more.
2. The directory checks the grant and the budget, and names up to five edges.
3. The subscriber dials the first edge and sends a claim.
4. The edge checks the grant, its uplink and its CPU, and asks the region's coordinator for a share of the budget.
5. The edge accepts and returns a ticket. The subscriber closes the gateway connection, and connects to a standby edge
   within 3 s, or within 0.8 s if the delay is below 2.4 s.

This takes five round trips of the access link and one within the region.

## Verdicts

A request gets a verdict within 2 s, and a queued one is accepted or refused within 30 s. `feedrelay subscribe` reports
each change. After a refusal with `retry_after_ms` it retries by itself, 1 to 1.5 times that long later.

| Reason | Final | Meaning |
|---|---|---|
| `forbidden` | Yes | The grant does not cover the feed, or its last [window](../docs/rights.md) for the feed has ended |
| `wrong_region` | Yes | The grant is for another region |
| `grant_not_started` | No | The packet that is now due was stamped before the feed's next window |
| `unknown_feed` | Yes | `network.toml` has no such feed |
| `untrusted`, `certificate_expired`, `certificate_revoked` | Yes | The gateways have rejected the profile |
| `protocol_version_mismatch` | Yes | The gateways speak another version of the protocol. The log says which end to upgrade |
| `subscription_limit` | No | The holder has as many subscriptions in this region as its grant allows |
| `region_full` | No | The feed does not fit in the region's budget, or subscriptions that are [suspended](#shortage) need the room |
| `capacity_unconfirmed` | No | It fits unless joins in progress, or subscribers that are changing edges, take the room. Also until the edges have measured the load of earlier joins or the [headers](#capacity) of a feed that is off the air, and while a slow join is still in progress after 1.5 s |
| `higher_priority_waiting` | No | It fits, but a request with a higher priority waits for capacity |
| `edge_full` | No | The budget has room, but no single edge has |
| `cpu_saturated`, `uplink_saturated` | No | The budget has room, but the edges are [saturated](#overload), or small payloads leave none for their [headers](#capacity). `cpu_saturated` also if a node has been too [busy](connections.md) for a handshake for 1.5 s |
| `no_edge_available` | No | The gateways hear from no edge that is not draining. A gateway that hears fewer edges than another, and has no room on them, sends the subscriber to the others |
| `gateway_unreachable`, `edge_unreachable` | No | No gateway has answered for 1.5 s, or none of the edges that it named for 1 s. The subscriber itself reports this, at any attempt |

A gateway may have missed a reload or an amendment, so a final reason needs every gateway to give one, or to be silent for 3 s while another keeps giving one.
A running subscription also needs its edges not to contradict it, and one of them to agree unless every gateway has refused.

A gateway queues up to 4,096 requests for up to 20 s each, by priority and then by arrival. A smaller feed may pass a
larger one of the same priority that does not fit. Priorities hold across the gateways of a region; a newcomer never evicts.
At its timeout, a request also gets the room of subscribers that have just left or fallen silent.

## Capacity

Load is the sum of the declared bitrates of the subscriptions, whatever the encoders currently send.

| Limit | Value | Applies to |
|---|---|---|
| Region's budget | 80% of the edges' `uplink_mbps` less the largest edge; 80% of the edge if there is only one. No more than fits on those edges in whole subscriptions | New subscriptions |
| The same load with its headers | 94.5% of those uplinks | New subscriptions. It is the stricter limit if payloads average less than 392 bytes |
| [Earlier tiers](bugs/newcomers-overload-backbone.md) | 80% of the configured rates of the ingests, gateways and paths | New subscriptions that need a further feed, or a further copy of one |
| Edge's target | 81% of its uplink | Planned moves. A subscriber that fails over above it is served, and asked to move on |
| Edge's maximum | 85% of its uplink. Below 80% it takes one more failover, up to 90% | Everybody |

Whole subscriptions lower the budget only if a feed in use exceeds 10% of an edge's uplink. Three edges of 110 Mbit/s take four
subscriptions of 34 Mbit/s, because each holds two. With mixed bitrates the budget assumes the worst packing.

Until an edge has seen a feed's packets, their payloads count as 188 bytes. A further subscription of such a feed has to fit with all of those headers on the edges that
are up, without a reserve. Other feeds are refused for that guess only above 97.5% of those uplinks. So while
all feeds are off the air, a region of one edge, or of eight and more, admits 68.6% of its uplinks. The rest are admitted once the feeds start.

A failed edge still counts for two minutes, because the reserve exists for just that failure. After that the region
keeps a reserve among the remaining edges. So does a gateway that has never heard the failed edge. A draining edge counts, and takes
failovers. The budget never exceeds 80% of the edges that are up and not draining.

The coordinator is the first gateway by name that answers the edge and sees at least 90% as many edges as any other.
Every gateway receives the same reports, so the next one takes over within about 100 ms and needs no handover. Edges can
disagree about the coordinator. So the other gateways that qualify vote on each request, within 100 ms, and one that coordinates any edge objects if the
request does not fit or exceeds its holder's limit. Gateways that share no edge each take the other's edges for failed, and admit into the reserve, as [below](#shortage).

A claim is a lease. The subscriber renews it every 2 s, and the edge frees it after 8 s of silence. A subscriber that is changing edges keeps its share for 3 s. After an outage of all edges, the
previous load stays reserved for 5 s.

## Shortage

Subscriptions are ranked by priority and then by admission time. That rank decides who is served when failed edges leave too little
uplink, as it does in an [overload](#overload).

| Invariant | How it holds |
|---|---|
| A subscription is never denied in favour of a lower rank | At an edge's maximum, a claim with a ticket displaces the claims that have missed a renewal, and then the lowest ranks |
| A displaced subscription loses nothing if any edge can serve it | It is told at once, and fails over with its whole margin |
| The region suspends its lowest ranks | A subscription that does not fit waits at one edge, which renews its ticket. The coordinator tells that edge which others have room or serve lower ranks, and the subscriber dials only those |
| Whoever is not served says why | When its packets run out, it reports `suspended` with `region_full`, or with `edge_full` while it has not reached an edge that could serve it. It reports a change of the reason too, and resumes by itself |
| Waiting subscriptions precede newcomers | They count in the region's load |
| The reserve belongs to the highest ranks | Subscribers that return from an outage may find their share given to the queue, and take the load above the budget. Nobody is suspended for that, and nobody is admitted until the load has fallen. If an edge fails meanwhile, the lowest ranks yield |

## Overload

A node that has lost CPU time or bandwidth serves less, and never works harder per packet:
[the protocol](link-protocol.md#overload) keeps that cost constant. These invariants decide who is still served.
`load_shedder.cpp`, `load_meter.cpp` and `uplink_meter.cpp` have the constants.

| Invariant | How it holds |
|---|---|
| Admitted load fits | Each edge extrapolates the load at which its busiest worker, or its uplink, would be 90% utilized (a worker at its recent peak, so 72% to 90% on average), and reports the difference as its *room*. Directories place no more than that until the next report. An edge without room is *saturated* |
| A shared host keeps a reserve | An edge that waits for cores, and needs over an eighth of one (or a whole one when multiplied by the network's edge count), admits newcomers only until those cores are 85% busy, both now and in the mean of about 4 s. The rest is for moves, and for what a path cut or a crash costs all nodes of the host |
| Late gateways get no further load | In a region of 32 edges or more, an edge admits no newcomer while most of its gateways have lacked CPU time for a second, and for 2.5 s afterwards |
| A queue does not refill a full region | Once requests have waited for CPU time at most edges for 3 s, directories add 2% of the region's subscriptions per second, and at least 25. That rate doubles each second after the shortage (`admission_pacer.cpp`) |
| Only an overload sheds load | Utilization and lag stop admission and nothing else. A worker is *overloaded* once a busy period has cost its median link four ticks of slack (345 ms at the default delay), and it still does less than its load, input included. Neither a burst of work, the aftermath of a stall, the time for the repairs of an outage, nor input whose wait is shrinking is an overload |
| The shortage falls on the newest | Subscriptions are ranked by priority and then by admission time, which their tickets carry. An edge *sheds* all but the first ones that fit its measured capacity, together with their feeds and 5% for catching up |
| Nobody is suspended while there is slack | A shed subscription is asked to move, and is served like the others until their slack reaches its [floor](link-protocol.md#overload). It then gets only spare capacity, its feed is pulled only for others, and it is suspended when its packets run out |
| Nobody is evicted | A suspended subscription keeps its claim and its rank. It moves as soon as an edge has room, or to an edge that serves newer subscriptions of its feed, and displaces one of them |
| Overload does not spread | An edge tells the subscribers whose lag it has caused, and they do not fail over while they have half of the delay left, or a tenth if no connected edge has room. It denies a move that exceeds its room, and counts the cost of opening a feed. While it is full, it tells other edges' subscribers so, and they come only if their own edge is down |
| Recovery is as fast as the measurement | Suspended subscriptions resume in rank order, in the same steps in which newcomers are admitted, and before them. An idle edge has room for hundreds at once |

A shed subscriber goes on releasing the packets that it holds, and taking spare capacity, so a move or a short shortage has no effect.
If its packets run out, it stops requesting, and reports `suspended` with the reason `cpu_saturated` or `uplink_saturated`, and `signal_lost`. Later it reports one `gap` and
`resumed`, and continues at a keyframe.

Gateways and ingests shed whole feeds by the same rules (`src/roles/relay/feed_shedder.cpp`). A feed has the priority and the second of admission of its best subscription.
Among equals, the one with fewer subscriptions is shed first, and one that only an archive pulls precedes all. Its offer names the shortage, so its peers move to
a sibling that is not overloaded. Its packets yield to the other feeds' below the critical margin, and a feed that is off the air costs nothing. At the floor, the node stops pulling it. If its packets run out, its subscribers report `suspended` with that reason, and it later
continues half a delay ahead, without its backlog.

### Measured uplink

`uplink_mbps` is an upper bound. When over three quarters of the sites of an edge (a site is one profile at one address) report lasting loss together,
the edge limits itself to the rate that arrives, or to its last load without loss. A site that has lost far more than the best quarter
for about a second is weak: its own last mile is the cause, and it does not count until its loss ends or every site shares it.
Nor do sites without recent reports, such as newcomers, or the worst 40% of the others. A gateway does the same; its sites are the relays of its region, and all other peers as one.
While its sites lose over 8%, an edge also sends probes to one gateway, and it starts this experiment only if those are lost too.
The uplink is full if the limit ends the loss. A gateway also lifts the limit once, and needs the loss to return. Only then does the relay shed.
Otherwise the limit is lifted. A confirmed limit rises until loss returns: quickly while some demand waits for it, and faster the further it has come.
What it gains goes first to the catch-up of those that are served.
Newcomers wait until it has stood for 3 s.

An edge learns its real rate only by exceeding it. With an `uplink_mbps` that is too high, the subscriptions that a surge adds in
the second before that are accepted and then suspended, and may miss packets first. An uplink that queues for seconds without loss, or that carries
fewer than four sites that are not weak, is not measured. An edge can mistake other loss for its uplink's if over three quarters
of its sites become slow at once, or if loss at all of them ends just after it has limited itself.

## Placement

An extra feed costs an edge about as much CPU as seven subscriptions, and one more copy from a gateway. The directory
therefore takes, in this order:

1. The least loaded edge that carries the feed, unless its cost is more than 10% plus 14 subscriptions above its share.
2. An edge near or below its share, chosen by rendezvous hashing, so that all gateways open a feed on the same edge.
3. The least loaded edge.

An edge that has less than half of the region's mean room below the budget comes after these, so that uplinks fill evenly. An edge without the CPU time to start the feed comes
before that one if its cost is at most its share, and otherwise last.

A gateway counts each of its own placements of the last 400 ms once per gateway in the region, which keeps a burst from
landing on one edge. Standby edges are drawn in proportion to their room from the feed's other carriers, and from as many of the primary edge's successors
in the feed's order as its subscribers need, so that [a failure opens few copies](bugs/failovers-multiply-copies.md).

## Failover

A subscriber is connected to a primary edge and a standby. Its range scheduler, the same as a relay's, chooses among the
connected edges, and the claim follows that choice. The selector supplies the edges. `edge_search.cpp` has the constants.

| Invariant | How it holds |
|---|---|
| One failure needs no handshake | The standby is connected already. Edges pass on the names of others with room, so replacing it needs no directory. The subscribers of a failed edge spread those handshakes over part of the delay, unless they have less than a quarter of it left |
| Failed edges are ruled out together | When no connected edge can deliver, the subscriber probes all the edges that it remembers. A probe is the first round trip of a [handshake](connections.md), and costs the edge no state and no public-key operation |
| A search ends with a standby | A search spends margin that the next one would lack. So it continues two answered probes at a time, until two edges work or one delay has passed |
| A directory knows the rest | It names edges that have just reported, and the first is dialled at once, in one round trip. With a long delay, the first search tries the remembered edges before it costs a gateway a handshake |
| A search does not add to an overload | The first answer to a probe may only mark the end of a shared stall. So with a long delay, the connected edges get 30 ms to answer before a handshake starts, or a round trip and 60 ms if that answer was late. Probes back off, and so do handshakes after as many attempts as fit in one delay. Edges that answer and deliver too little cause no search while the primary one reports that it is [saturated](#overload) |
| A search ends in a regional shortage | Once two edges have said that they are saturated or busy, a subscriber with less than a quarter of the delay left pauses, for one to two delays, doubling up to eight. So does one that its late edge keeps serving, while it has half of the delay left. In a pause it keeps two edges, dials no other, queries none, repeats its claims every 1.5 s, and waits three more failure timeouts for its edge. The pause ends when the edges stop saying so, or when one without overload has restored a quarter of the delay (`search_pause.cpp`) |
| Late gateways cause no search | The search also pauses while the edges of a large region report that their gateways lack CPU time. It resumes within 3 s afterwards, or once the connected edges disagree. A subscriber that stays late tries its standby every one to eight delays |
| A failover fits into a busy region | For 10 s after such reports, a subscriber takes up to 10 s to replace its standby. It probes four edges at a time, and only once it has lost nearly half of its margin or waited for a quarter of the delay. With a delay below 2.4 s it does not wait |
| Newcomers do not add to an overload | A queued request is repeated once a second, on one path. One that has met a busy node tries another gateway only after 2 to 8 s without an answer. A gateway that is busy or silent gets retransmissions on one path at a time, and two such dials are followed by a pause of up to 8 s. A gateway pauses between two scans of its queue in proportion to their work, for up to 0.5 s |
| A subscriber's own line or machine costs no further copies | One that has missed slots for a whole delay on edges that are up returns to the edge that last served it well. It uses no other for 2 to 4 delays, doubling up to 32, unless that edge goes down or asks it to move (`edge_fallback.cpp`) |
| A fault that has passed costs no further copies | A subscriber stays connected to the edge that it left. After 3 to 6 delays without a fault it moves back, if that edge has room and tests well. Each further return waits twice as long, and after 32 delays it stays where it is. With a delay below 2.4 s it does not return |
| A fault beyond the region causes no search | An edge does not report a fault that its siblings share |

Each edge that fails while it is the source costs a failure timeout and one to three access round trips. Several such
failures in a row can use up the delay.

A ticket is an Ed25519 signature by the admitting edge over the client's certificate serial, the feed, the region, a
subscription identifier, the admission time and an expiry, with the edge's certificate attached. Any edge verifies it with the
trust anchor alone. It lasts five minutes and is renewed every minute. Its times are those of a clock that the region's edges and
gateways share through their reports, so their own clocks may be wrong. A failover with a ticket bypasses the budget, the queue
and the edge's room. If its issuer is revoked, the edge that now serves the subscription issues a new one at the next renewal of the claim.

A ticket fails if its issuer is revoked, or if a node with a fast clock has advanced the region's. The edge then asks the coordinator, which
remembers each subscription and its rank for five minutes. A subscription that it does not know is admitted like a new one. That happens
after a longer outage, or if the ticket fails and the coordinator has restarted while the subscription had no edge.

An edge honours a ticket at once. It reports its claims to every gateway: all of them on a new connection, and then each change. Within about 50 ms,
the coordinator revokes a ticket that no failover or outage explains. That subscription is then admitted like a new one, and reports `suspended` with the reason while it is refused.

| Invariant | How it holds |
|---|---|
| `max_subscriptions` holds for running subscriptions too | The coordinator of any edge counts distinct subscriptions at the edges that are up, at each change and every 2 s. Above the limit it revokes silent ones, then those that had no edge at a later admission, and then those with the newest claims. So a replaced subscriber that returns is suspended, and its replacement is not |
| A limit is not judged on a partial record | A request gets `capacity_unconfirmed` while the count depends on a join in progress, on an edge that has just failed, or on one that a new gateway has yet to hear |
| Collecting tickets gains nothing over an outage | Of a holder's subscriptions that have ended, and of those that have fallen silent, only as many each keep their tickets as it has had at one time. Three edges and the gateways keep each void ticket, and repeat it to each other after a restart |
| Copying a ticket gains nothing over a failover | The subscriber numbers its claims with a *generation*. Only the primary claim with the highest one is kept, and the others become repair claims, which get only capacity that no subscription needs. Beyond four claims, silent ones end first, then the oldest |
| A subscriber can return to any edge at once | Its new claim has a higher generation. An edge accepts eight of those for one subscription, and then one every 2 s |
| A lost record evicts nobody | A ticket is revoked only on evidence |

## Dormant edges

A region uses as many edges as its load needs, so a gateway's work follows that load and not the number of edges.

| Edge | Which | Costs a gateway |
|---|---|---|
| Active | Those with clients, and the first ones by a hash of their names: at least 64 that can serve, with room for the region's load once more. An edge without load counts with its uplink. Two more replace each that is overdue. An edge stays active for 10 s | [Reports](#edge-reports), probes and heartbeats |
| Dormant | The others. They count for the budget, and keep their connections | One report and one heartbeat per *dormant interval*: 20 ms for each edge beyond 64, from 1 s to 1 min |

Newcomers and standbys go to active edges. A subscriber that finds none gets a dormant one, which its connection activates. After
their start, the listed edges beyond the first 64 dial in turn over that interval. So in a region of 300 edges, a restarted edge can take
5 s to serve, a restarted gateway as long to hear all edges, and the failure of a dormant edge as long to be noticed, plus 3 s.

## Edge reports

An edge reports a change of its load, its saturation or its links to every gateway of its region. Periodic reports only
show that it is alive. Their interval is 400 ms with up to 16 edges. In a larger region an active edge draws it between half and all of
25 ms per edge, at most 8 s.

| A report is overdue by | The gateway |
|---|---|
| 100 ms | Asks for it, and names the edge to no subscriber that is failing over |
| 300 ms | Starts an alert |
| 700 ms | Considers the edge down |

An alert makes the next 256 dormant edges report once, and every active edge at once, and every 400 ms until 2 s after its cause. A failover request, a queued or
denied request and a new connection from a sibling gateway start one too, except for a queue that has waited for CPU time for 3 s. A placement makes its edge's report due within
400 ms. The failure of a single active edge on which nobody is placed can therefore go unnoticed by the directories for up to
8.7 s. Its own subscribers do not depend on them.

## Messages

`src/control/admission/protocol/admission_messages.h` defines the fields. Each message states its sender's whole state or request, so loss,
repetition and reordering are harmless.

| Message | Direction | When |
|---|---|---|
| `PlacementRequest`, `PlacementReply` | Subscriber and gateway | At a join; every second while queued |
| `Claim`, `ClaimReply` | Subscriber and edge | On a change; every 2 s to the primary and every 5 s to the standby, or every second if the delay is below 2.4 s |
| `EdgeReport`, `EdgeReportReply` | Edge and each gateway of its region | [Every 0.4 to 8 s](#edge-reports); within 50 ms of a change of load, 5 ms of a new claim |
| `ReportRequest` | Gateway to an edge that states its report interval | At the start of an alert, and while a report is overdue |
| `ClaimReport`, `ClaimReportReply` | Edge and each gateway | After each `EdgeReport`, while a change or renewal of a claim is not acknowledged |
| `VacancyReport` | Gateway to edge | After each `EdgeReport` of an edge at which subscriptions wait |
