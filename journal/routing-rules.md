# Routing, and a relay's threads

The rules by which a node chooses its upstreams. [Design](../docs/architecture.md) has the overview.

## Routing

There is no master. Each gateway tells the others which of its inbound links are up, and each computes the cheapest
route from the feed's venue. A hop between regions costs 50 times a local one. A hash of the feed's name ranks each region's
gateways, with a bound that keeps each within one feed of its share of the bitrate. The first one fetches the feed, and its siblings and the edges copy from it, so a feed crosses the ocean once per region.
In a region with more than 16 edges, each further group of edges copies from another sibling.

Link state only orders a node's upstreams. The *range scheduler* (`src/control/routing/range_scheduler.cpp`) decides which of them sends what,
for each feed, in relays and subscribers alike.

| Invariant | How it holds |
|---|---|
| While a feed is on time, each missing packet is assigned to one link | A request names a range of slots. A move splits the range: the old link keeps what it will have sent when the new one starts, unless it is failing. A wrong choice therefore costs no second copy of the feed |
| A late feed does not depend on one more guess | A feed is *late* once its oldest missing packet has lost two fifths of the usual margin. Until it is on time again, it also pulls from the next best source, a *hedge*, and from one more for each further fifth. The hedges' own data tests them. They need spare capacity, which a link with a queue does not have, and time to answer. A subscriber hedges only against a known fault. A relay that has just opened the feed first gives its chain one round trip |
| A node blames only its own link | A link fails if it is silent, delivers less than the feed's rate while packets wait at the sender, leaves holes that the sender could fill, or loses clearly more than 5%. What the upstream lacks too does not count |
| Searching moves no media | A *query* asks an upstream for its *offer*: the sum of the link penalties from the publisher on, the round trip of that chain, and its gateways. A node that lacks the feed passes the query on |
| A cut path starts no search | A link is not blamed for the time that its sender needs to change paths. A feed that moves to an idle link starts on a path that its request has arrived on |
| A link is tested before it is relied on | A query comes with a [train](link-protocol.md#queries-and-trains), which measures the link's rate. An untested link is used only as a hedge, or if no source has supply |
| No loop lasts | A gateway rejects an offer whose chain contains itself. A late feed searches if its chain stays untested for a third of the delay, as a changing loop does |
| A shared outage causes no move | An offer carries the newest heartbeat of its chain. A node whose own heartbeat has stopped moves only to a chain that has a newer one, or away from a source that is down: to a responsive peer of it, or, with less than three fifths of the delay left, along the route of link state. The search goes on after such a guess |
| An edge's failover moves no subscriber | The edge reports a failing gateway link only after a failure timeout, or once the feed is late or it has no healthy link |
| An edge hides only faults that its siblings share | It reports a failing chain if only its own link rules out a gateway with a good one |
| A move waits only while it can afford to | A node waits a moment for its upstream to recover, unless that has no supply and the margin is below three round trips of the next chain |
| A guess does not outrank a test | A gateway's late feed leaves an untested replacement of a faulty source as soon as one that link state prefers has passed its test |
| Narrow paths limit duplicates, not the only copy | A gateway whose late feed receives nothing queries over narrow paths too |
| An intermittent fault is one fault | While a relay's overdue feed searches, the waits before a move count from the first occurrence. Three interruptions that exceed a fifth of the delay together fail a link |
| A hedge does not copy the source | Unless the link to the source has a penalty, no hedge runs at a node whose chain contains that source. An edge awaits the offer |
| A stall is no failure | Between relays, silence within a fifth of the delay per delay adds no damping. After one, all links of the node wait out the next, unless their feeds are late |
| Full uplinks cause no change of the ingest | An idle ingest offers a failing chain for one delay after its own link has queued behind a publisher that reports narrow uplinks |
| A venue's link carries one hedge | A gateway whose source is the one that pulls from the venue leaves hedges at an ingest to that one |
| A venue's uplink carries no copy for a gateway that has lost its ingest | Once the publisher reports a narrow uplink, an ingest stops pulling for a gateway whose report is overdue by a fifth of the delay |
| A venue's backlog causes no hedge | After an outage of all its links, a publisher reports a narrow uplink for one delay |
| A slow search after an outage skips no owed packet | A node whose margin has run out tells its next source where to start, counted from the first message after the outage |
| A move for preference costs no margin | It waits until the feed is on time, the better upstream is tested, and link state has settled. A link that has failed or was overloaded is held down |

A fault that all upstreams share, such as congestion or a feed that is off the air, makes every feed search at once. That must not become the load that
prolongs the fault.

| Invariant | How it holds |
|---|---|
| A search involves few nodes | A feed considers the first four upstreams of each role and region, or as few as two on a node with many feeds, and as many again with suspect links. The order is the same at every node |
| A search involves few regions | It covers three: the node's own, the venue's and one detour, and as many again behind suspect links. A busy node passes a query on to two. A late feed searches all, on a busy node once it has under half of the delay left |
| A node's search work has a constant bound | Its reviews and announcements become rarer with the number of feeds that they cover. Its trains to other relays share the rate of one feed |
| Link state does not flood | A gateway passes another's state on only to those that do not hear it directly. With more than 12 gateways, each version has only a few such forwarders |
| Many searches add no duplicates | A node with more than four late or searching feeds is *busy*, and treats all of its links as narrow. Its offers say so, and the edges and subscribers behind it do the same. An overloaded node does not hedge |
| A search that does not help ends | Hedges pause after 1.5 delays, for two to eight delays or until the feed is on time. A feed that has had less than a third of the delay left for as long pauses its search too, and returns to the route of link state |
| Searches do not flood a large mesh | With more than 12 gateways and at least 8 feeds, a gateway considers two upstreams per group, and links without a live stream get idle probes only. Its changes of pulls and its link failures have a budget (`churn_limiter.cpp`), which only congestion or more than a delay of changes exhausts. Beyond that it is *damped* for two to eight delays: it follows link state alone, passes on no other gateway's state, probes a third as often, and waits three more failure timeouts before it gives up a link |
| Edges do not flood late gateways | In a region of 32 edges or more, an edge is damped while most of its gateways report an overload, and for one delay afterwards. It then also passes on no subscriber's query for a feed that it does not carry |
| A shortage of a whole tier causes no move | A feed neither moves nor hedges from one overloaded upstream to another, and an edge hides that lag from its subscribers. But a subscriber with under half of the delay left leaves a silent edge for an overloaded one |
| A subscriber does not move for its own line | It leaves a failing link only for one that shows no loss, and that does not share its queue during the catch-up after an outage |

### Why a healthy path suffices

A healthy chain has at most 5% loss, 1.25 times the feed's rate, and a round trip of at most a sixth of the delay *D*.

| Step | Time |
|---|---|
| The node next to a fault detects it | A failure timeout, *D*/10, for silence; about as much lost margin for a lack of rate |
| The nodes behind it search too | At once if the offer shows a failing link. If it shows a suspect one, when the oldest missing packet is *D*/4 old. Age is the same at every node, so their searches overlap and do not add up |
| Queries and trains return | One round trip of the new chain: *D*/6 |
| The first packets arrive | One more: *D*/6 |

That leaves about half of the delay for repair rounds, and the sender starts with the oldest slot. Each further fault within the same
delay costs another detection and search, unless a hedge already covers it. The argument does not cover long series of faults, busy nodes, or paths whose
spare capacity is too small to catch up in time; [the simulator](lab-rules.md#scenario-families) measures how often those miss packets.

On *narrow* paths, whose capacity is below 2.2 times their load, even the overlap of a move prolongs the lag of every feed. There a
node does not hedge, moves only for a clearly better offer, and first gives a failing upstream the time to search by itself.

## Threads

Every worker of a relay serves its share of the downstream peers on its own socket, and has its own index of each feed that
they request. Packets are immutable and shared, so one hot feed can use every core. Worker 0 also runs admission, link
state and telemetry.

The input is divided into *shards*, one per worker at most. A shard pulls its feeds over its own connection to each upstream.
All but the first dial from a UDP port of their own, so the kernel and the network card steer their media. Each shard
multiplies the handshakes and probes of a link, so a relay has one per 64 feeds. A feed above 35 Mbit/s counts by its bitrate.

| Role | Shards |
|---|---|
| Gateway | For all configured feeds. With several shards and one more worker, worker 0 receives no feed, so that a surge of requests delays no input |
| Edge, archive | For the feeds that it carries. It starts the next shard when the last one is three quarters full |
| Ingest | One |

A feed never changes its shard while it is in use.

A wake-up costs more than a datagram does. With a delay above 1.5 s, a busy worker therefore wakes every 4 ms, and a small edge
every 10 to 20 ms, unless it waits for a rate limit. A gateway waits up to 8 ms and an ingest up to 16 ms once they have had no lag, few repairs and
spare CPU time for one delay. With a shorter delay the interval is at most 1 ms, and a small socket buffer shortens it too.

`subscribe` releases all feeds on one thread, at common instants. While that has been busy for over 2 ms, further threads take the
waiting feeds, up to one for each core. A feed has a thread of its own only until it is accepted, and after it has ended.

Datagrams that a full send buffer or queueing discipline refuses wait in the runtime for up to 100 ms, and their route counts as
blocked meanwhile. The kernel never fragments a datagram.
