# Bulk protocol

Saving, backfill, rebuild, replay and deletion share one protocol on an archive's `bulk_addresses`. It runs inside the
[authenticated connections](connections.md) that live traffic also uses, over up to four paths. Publishers, replay clients
and archives dial every archive. Messages use the [encoding](../docs/formats/storage.md#encoding) of the files, after a type byte.

## Channel

A channel carries reliable, unordered messages. A datagram holds one frame or one acknowledgement.

| Offset | Bytes | Field of a frame, little-endian |
|---|---|---|
| 0 | 1 | `0x40` |
| 1 | 8 | Packet number, per path. A retransmission gets a new one, and may take another path |
| 9 | 4 | Send time in microseconds. A probe ends here |
| 13 | 8 | Message ID |
| 21 | 4 | Message size |
| 25 | 4 | Fragment index |
| 29 | Up to 1,295 | Fragment |

An acknowledgement is `0x41`, the send time of the last frame plus the time since that frame arrived, and a range set of
packet numbers. It returns on the same path after 64 frames, after 2 ms (60 ms for a message of one short frame), or with the
next frame in its direction. It repeats what the previous 15 said.

Control messages go first, then urgent replies, then the other replies. Control messages of up to four frames are not paced.

| Event | Condition | Effect |
|---|---|---|
| Loss | A later packet is acknowledged, and a round trip plus 15 ms has passed | The fragment is sent again |
| Path down | Nothing later is acknowledged for two round trips plus 100 ms | Only probes, until one is answered |
| Channel closed | No acknowledgement for 2 s (6 s at the archive) plus four round trips | The dialler dials again, and keeps only each path's base delay |

## Rate control

Each path is paced separately, in batches of 4 ms, and the best path sends first. A slow path waits up to 100 ms for a
batch of eight frames. A round is a round trip, and at least 30 ms (10 ms during the start).

| Situation | Rate |
|---|---|
| Start, or 3 s without a backlog | 8 Mbit/s; from a publisher, a fifth of its feed's rate over all paths. Times 1.6 per round, up to about four times what is delivered |
| The delay exceeds its base by 10 ms plus five times its noise | 85% of what the path delivered, until the queue has drained |
| Loss exceeds 6% + 2/√(packets in a round) | The same |
| The delay does not fall after a reduction | Halved each round, down to 60 kbit/s |
| It is constant at 4 Mbit/s or more, and within 14 times its noise | Unchanged: the delay is jitter, and becomes the base |
| It has stayed high for 3 s and 12 rounds | As at the start, from the current rate: the route is longer, and the delay becomes the base, up to 1 s |
| After a reduction | Back to what the path delivered; then 2% more per round, accelerating |
| A publisher's paths together are below 1.5 times its feed's rate, without congestion, unless the live path saves the new packets beside a backlog | Times 1.3 per round at least; 1.6 below half of that rate |

So random loss costs no speed, and live traffic on a full path sees a queue of about 10 ms on average. The start can
overflow a path's queue once, for about two round trips; live traffic repairs that loss as any other.

A publisher also limits all its channels together while a packet has been unsaved for 5 s. Packets of the last 5 s that were
published later than 1 s before the archives' return are recent, and are not limited. The others are the backlog.

| Situation | Limit of the backlog |
|---|---|
| The archives return | Paused, at 2% of the feed's rate, until the live path has been back for 0.9 s, or for 0.6 s without one |
| A recent packet has reached no archive 0.6 s plus a round trip after its publication | Paused. Recent packets are offered after 3 s instead of 1.5 s, and are paused too if one is unsaved after 4.5 s on congested channels |
| The live path is in time again | Half of the rate before the pause, and at least 15% of the feed's rate |
| A channel reduces its rate | 80% of what the channels delivered |
| The limit is in use, or a pause has lasted 15 s without congestion | Grows by 5% a second, accelerating |
| No archive has a live path | None |

## Messages

`src/archive/protocol/archive_messages.h` lists the fields in wire order.

| Type | Message | From | Needs | Meaning |
|---|---|---|---|---|
| `0x42` | `FetchRequest` | Replay client, archive | Replay grant | Up to 1,024 consecutive packets of one epoch, less a set to skip; up to 64 requests outstanding. An urgent one, for the newest packets of a spool, overtakes the others. It may ask for [digests](#digests) |
| `0x43` | `FetchReply` | Archive, publisher | | Those that the sender could read, from the grant's start time on; and from which sequence number the client must ask again, because the slots have not come |
| `0x44` | `RequestRefusal` | Archive | | The reason, as text |
| `0x45` | `SaveOffer` | Publisher | Publish grant | Every 250 ms: the epochs with unsaved packets or an unconfirmed end, their clocks, air times and [marks](../docs/formats/storage.md#manifest), which of their packets are saved, and the overdue packets that the archive may fetch; the packets that the archive should read again; while no ingest accepts the publisher, the times of its first packet, last packet and declared end; a lower bound of the archive's monotonic clock; the runs of standbys that the ingests have named, its own, and its spool's ID |
| `0x46` | `SaveReport` | Archive | | After each offer, and after a commit at least 160 ms after the last report: what is synced and was written or read in the last 3 s, what was synced earlier, what is deleted, the end of what is synced or queued, the disks' IDs, whether the live path delivers, the offer's send time, the archive's wall clock and monotonic clock |
| `0x47` | `InventoryRequest` | Archive | Archive's key | Every 400 ms: the last version seen |
| `0x48` | `InventoryReply` | Archive | | The held, known and deleted ranges, the air time, the marks and the bounds of holds of each changed epoch; the new deletion orders; the changed runs of standbys; the disks' IDs; whether the sender can write; for how long it withholds packets from clients; whether it is draining. It has at most 2,048 epochs and orders, and says whether more follow |
| `0x49` | `ListRequest` | Replay client | Replay grant | A feed, and optionally a time range. An operator adds the authority's signature of `feedrelay deletion survey` and its certificate's serial, and may then fetch withheld packets |
| `0x4a` | `ListReply` | Archive | | Its epochs, with their air times, marks and the timestamps beside each hole; for each time, the sequence numbers that it can prove to be before it, and not before it; all archives' names, and whether it has compared with them; the withheld packets; the feed's runs of standbys; for an operator, the feed's deletion orders and what each one withholds. It has at most 2,048 epochs, and says how many such messages answer the request |
| `0x4b` | `DeleteRequest` | Operator | The authority's signature | New [deletion orders](../docs/formats/storage.md#manifest), and earlier ones that too few archives have synced |
| `0x4c` | `DeleteReply` | Archive | | The deletion is synced |

An archive takes messages of up to 2 MiB from a client, and 256 channels per certificate.

### Digests

For packets after a seamless [cut](standby-protocol.md#design), an archive that holds the successor first asks for digests: each payload of the reply is
then the first 16 bytes of its SHA-256. The archive takes the payloads from the successor's packets within 250 ms of the expected time, stores
them under the replaced epoch, and requests the rest in full. That applies to spools and to peers.
