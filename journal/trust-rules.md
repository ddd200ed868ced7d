# Keys, signed entries and limits on peers

[Security](../docs/security.md) has the threat model.

## Keys

| Key | Source | Known to | Lifetime |
|---|---|---|---|
| Authority key | `feedrelay init` | The operator | The network |
| Certificate key | `feedrelay init` or `grant` | Its holder | Until expiry or revocation |
| Control key (AES-128-GCM) | TLS exporter | The two ends | 2^22 datagrams of one direction of one path |
| Media tag key (AES-128) and hash key (GMAC) | TLS exporter | The two ends | One direction of one connection |
| Payload key (AES-128-CTR) | Random, at the publisher | Everyone who receives the feed | 2 s of one epoch |
| Join token's key | `feedrelay token` | The hosts of its edges | Until revocation |
| Joined edge's key | Random, in `--state-dir` | That edge | Until its own revocation or its token's |
| SRT grant's key and passphrase | `feedrelay grant --srt` | Two edges; the passphrase also to the holder | Until expiry or revocation |
| SRT stream key (AES-CTR) | Random, at the edge | The two ends | 2^24 packets |
| Cookie key (SipHash) | Random | One worker | The process |

Connection keys come from an ephemeral X25519 exchange and payload keys from the system's generator. Neither is derived
from stored state, so a restart cannot repeat a nonce.

No `feedrelay` process dumps core, and only root can attach a debugger or profiler to one. An edge never reuses a page
that it has sent without a copy, so a subscriber on its host cannot read later packets from its own socket.

## Revocation

`feedrelay revoke`, `suspend` and `resume` sign entries with the authority's key, append them to `network.toml` and send
them to every node that they reach. Each process passes the entries that it has on to the peer of each connection, now
and on every later connection, the newest first. Clients are sent only the entries of nodes, and their own amendment. So:

- An entry takes effect wherever a chain of connections leads from one process that has it. Nobody else can forge one.
- The order of arrival does not matter. A revocation is final, and otherwise the highest version counts.
- An entry of a name covers all of its certificates that were issued until then, even those that `grants/` has lost.
- A node confirms a change only once it is in force there and synced to [`FILE.revocations`](../docs/configuration.md), where it
  outlasts a restart. A new profile includes the revoked nodes.
- If a node has a newer entry than `network.toml`, the command adds it to the file and signs the change again.
- A publisher gives an archive no packet, and counts no copy there, until another node has sent its whole list, and all
  other ingests and archives have too or have had one more second to.

## Join tokens

`feedrelay token` signs a statement with the authority's key: a name, a serial, a region, a count, an expiry and a public key.
The token file holds that statement, its private key and the region's gateways. No node signs for the authority, and its key stays offline.

An edge generates a key, and certifies it with the token's. The certificate carries the statement, so every node and
profile verifies it with the trust anchor alone. The edge then enrolls at each gateway of its region, and renews that every
0.5 s. The gateways send it the configuration, without `[[outputs]]`, and exchange their rosters of edges.

| Invariant | How it holds |
|---|---|
| A token poses as no other node | The edge's serial is 64 bits of its key's SHA-256, and its name is the token's name and that serial. Whatever else the certificate states is ignored |
| A token makes only edges, of one region | Gateways list its certificates as edges, and only those of its region accept them. Ingests, edges and archives refuse them |
| At most `--count` edges run at one time | An edge starts only if no gateway that answers it objects, and each gateway counts its siblings' edges too. One that has just started enrolls no newcomer for 2 s, while the running edges reconnect. A stopped edge frees its share at once, and a silent one after 3 s |
| An expired token enrolls no new edge | Each gateway judges by its own clock. It gives an edge a signed receipt, and after the expiry accepts only edges that have one or that a sibling lists. Those keep running, and can restart |
| A revoked token has no edges | An entry of its serial or name covers all of their certificates, at nodes and at clients |

| Limit | Consequence |
|---|---|
| Gateways of a region that reach neither each other, even through a third, nor the same edges each allow the whole count. So do restarted ones while the running edges cannot reach them | When contact returns, the newest edges above the count drain and exit with status 3 |
| A token is a secret until it is revoked | Its holder can run an edge, and so read every feed and forge it for that edge's subscribers. After the expiry it can still do so with the key of an edge that had joined, and sign [admission tickets](admission-rules.md#failover) for its region. Revoke a token when its edges are gone |
| Revoking one edge does not stop a host that has the token | It can enroll another key until the expiry |
| `revoke` does not dial joined edges | They are told by their gateways, and do not confirm |

## Known limits

- Media headers (epoch, sequence number, timestamp, keyframe flag) and all sizes and times are visible.
- Media has no replay window. Receivers discard duplicates by sequence number, but a replay postpones the idle timeout.
- A client that has not yet heard of a node's revocation trusts that node until another one answers. Publishing to it or
  replaying from it does not wait for that. A publisher that reaches two revoked nodes and no other trusts both. `revocations` in a client's
  [status](../docs/monitoring.md#metrics-and-alerts) shows how many nodes have confirmed its list, and the list's age.
- A grant of release 0.1.0, which `feedrelay grants` shows with `region=* venue=*`, covers all of them and recordings
  of any age. Neither its certificate nor its record in `grants/` names one. To narrow it, revoke it and issue it again.
- Any peer can make a connection hold 130 KiB of parts of [amendments](../docs/rights.md).
- A modified subscriber can resume ended subscriptions for five minutes, if its region's gateways and three of its edges, or all of fewer, are down together.
- Untagged media waits for its tag list before it is authenticated. Whoever forges an upstream's address can thus make a
  connection hold 94 packets, about 140 KiB.
- A revoked subscriber that captures another link can decrypt the packets that are stamped up to 4 s after its revocation.
- Key updates within a connection give no forward secrecy, and keys are not erased from freed memory. Encrypt or
  disable swap.
- A publisher can send four times its declared bitrate, on links that other feeds share. Archives limit its epochs, and
  [what they fetch from its spool](../docs/archive.md#saving).
- A modified subscriber can use one [ticket](admission-rules.md#failover) for spare capacity at three more edges, as a failover does. With a grant that
  has no limit, it can resume subscriptions that ended in the last five minutes, if both their edge and the coordinator have restarted since.
- A modified client can add 30,000 false [delivery records](../docs/delivery-records.md) of its own to the archives' files at once, then 5 a second,
  and 3 a second for each connection that it keeps open.
- What libsrt, librist and libmicrohttpd parse has no fuzzer here, and neither has the JSON that `feedrelay status` fetches.
- A node that is removed from `network.toml` keeps its live connections for 30 s after the reload, so that an edge can hand
  over its subscribers. Revoke it to close them at once. Archives refuse its requests from the reload on.
- Timestamps have 61 bits of nanoseconds. Relays ignore a publisher whose clock is before 1970 or after January 2042.

## Limits on authenticated peers

What exceeds a limit is ignored, and counted in `invalid_messages` unless the table names another counter.

| Peer | Limit |
|---|---|
| Any client | 500 admission messages a second |
| Any client | One deletion order with an invalid signature per connection. Later orders are refused unchecked (`refused_requests`) |
| Subscriber | 2,000 reports a second, each for one feed and three epochs |
| Subscriber | Loss ranges ascend and end within what it was sent or claims to have (`invalid_reports`) |
| Publisher | New packets at four times the declared bitrate, after a burst of 16 MiB and one delay of that rate |
| Publisher | 32,768 recorded epochs of one feed (the archive's alarm `too_many_epochs`) |
| Any certificate | 256 connections to one archive, so a venue with more feeds needs several grants. Further ones are closed instead |
| Publisher | Five epochs per connection and one new epoch a second (two after a pause), with a possible clock and sequence range |
| Publisher | Timestamps that do not decrease, and are at most 2 s ahead of its clock (`duplicate_packets`) |

However much a subscriber reports as lost, it is sent at most 2.5 times its feed's rate, before redundant copies. It
counts as at most 500 ms away when its feed is scheduled. If a publisher's clock falls back by more than 2 s, relays
discard the packets that they hold of it.

## Handshake limits

Limits are per worker. A worker runs one TLS step between two rounds of forwarding, and finishes handshakes before it
starts new ones. A dialler whose flight is dropped retransmits it.

| Limit | Value | Beyond it |
|---|---|---|
| Handshakes started | 500 a second, after a burst of 1,000 | Queued |
| The same while the worker stays at least 95% busy | Down to 50 a second, without a burst | Queued; the newest go first |
| The same while control datagrams are waiting in the socket | 50 a second | Queued |
| Failovers with a valid token, in addition and whatever the load | 1,000 a second, after a burst of 250 | Queued apart |
| Uses of one token | 4 a second | It needs a cookie, and queues with the others |
| Each queue | 1,024 | Dropped |
| Queue entries of one IPv4 address or IPv6 /64, once the queue is half full | 32 | Dropped |
| Unfinished handshakes, queued ones included | 2,048, for 5 s each | The oldest is evicted |
| Repeats of the acceptor's flight | 160 per handshake | Ignored |

| Counter | Meaning |
|---|---|
| `malformed_datagrams` | Not in any known format |
| `unauthenticated_datagrams` | Wrong tag, or no such connection. A few follow every close and restart. |
| `unlisted_datagrams` | Media without a tag that no tag list covered: altered, overtaken, or its lists were lost |
| `replayed_datagrams` | A control datagram that was repeated, or reordered beyond the replay window |
| `cookie_replies` | About two per path of a handshake; far more means a flood from forged addresses |
| `completed_handshakes`, `resumed_handshakes`, `failed_handshakes` | Failures include timeouts and refused certificates |
| `dropped_handshakes` | Dropped or evicted under the limits above |

## How an amendment travels

An amendment holds all rights of one certificate, and the authority's signature. It is appended to `network.toml`, in place
of the one that it supersedes, and is [passed on and stored like a revocation](#revocation). A profile with several
windows has no feed in its certificate, and carries its first amendment.

| Invariant | How it holds |
|---|---|
| The order of arrival does not matter | The highest version counts. `amend` first asks the gateways, so an older copy of `network.toml` does not undo a change. An import compares only with the file |
| An amendment undoes no revocation or suspension | It is an entry of another subject, and has no state |
| A node that missed one ends no subscription | A client presents its own amendment to each node. `forbidden` is final only if no other gateway or ingest contradicts it |
| A holder learns no other holder's rights | Nodes send a client only its own amendment, which it keeps in `PROFILE.revocations` |
| An import takes a bounded share of the network | Nodes offer each other the entries' IDs, and a node requests each entry from one peer. It requests at most 1,600 a second, and sends at most 160 Mbit/s. The command tells the gateways first |

A node that was cut off or stopped enforces the rights that it knows, until it reaches another node.
