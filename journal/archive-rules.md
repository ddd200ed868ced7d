# The rules of saving, repair, deletion and replay

[Saving and archives](../docs/archive.md) and [Replay](../docs/replay.md) have what users need.

## Saving

1. Each feed has up to three replicas, chosen by a hash of its name, in different regions where possible. They pull it from
   their gateways as an edge does, so it crosses an ocean once.
2. An archive writes all its feeds with one sync every 100 ms, and reports to each publisher what is synced. Packets behind
   a hole wait up to 300 ms for its repair, or 200 ms while only two archives work. After a takeover, and wherever two
   epochs were on air at the same timestamps, the report also waits for a sync of the air times. No packet is reported before its epoch's link, role and encoder switches are synced.
3. When a second disk has a packet, the publisher asks the first archive again, so that a disk lost in between does not
   count. A copy that was written more than 3 s ago counts only once its archive has read it again. The publisher then writes `saved` to `--events`, and drops the packet from the spool.
4. A packet that is unsaved after 1.5 s is fetched from the spool by two archives. If the replicas are down, any two serve.
   A replica that has lost its live path asks a peer first.
   After an outage, the newest packets go first, and the backlog follows from its oldest, at the rate that live traffic
   leaves: the publisher pauses it while the reports show that live packets take over 0.6 s plus a round trip to reach an archive,
   and resumes at half the rate. An archive fetches at most 95,000 packets of backlog a second (1 Gbit/s) from all publishers together.

A disk that cannot write everything at once puts saving first:

| Work | When it gets the disk |
|---|---|
| Unsaved packets | First, the oldest first |
| A feed's third copy | In the time that is left, and like an unsaved packet if it is still unsaved after 1.5 s |
| Rebuilds, and further copies of saved packets | In the time that is left. What waits too long is dropped, and fetched from a peer later |
| Scrubbing | Not while commits take over 500 ms or leave unsaved packets waiting |
| Replay, and reads for a peer | In that state, 50 Mbit/s each |

Disks that together write less than two copies of the feeds fall behind by the difference. Up to 1 GiB waits in each archive's
memory, and the rest in the spools. A disk whose every sync takes over 300 ms saves, but keeps up with neither third copies nor
rebuilds.

Saving needs two archives. With one, it records and replays, but nothing is reported saved and the spool only grows. With
none in the profile, there is no spool.

Archives of one host whose data directories share a disk count as one copy, and raise `shared_disk`. That includes partitions,
logical volumes, loop devices, Btrfs subvolumes and container layers, and one ZFS pool or file server. Only a network whose addresses
are all loopback is exempt. Archives cannot see that virtual disks share their hardware, or that two hosts mount one server. Two volumes
that span several disks count as one if they have any in common.

Each archive stores at most four times a feed's declared bitrate from its publishers, after a burst of one hour of backlog.
The excess waits in the spool, and raises `quota_exceeded`.

### The spool

| Property | Value |
|---|---|
| Directory | `ROOT/NETWORK/FEED/N`. `ROOT` is `--spool-dir`, by default `$XDG_STATE_HOME/feedrelay/spool` or `~/.local/state/feedrelay/spool`. Publishers may share a root |
| Restart | The next publisher of the feed saves what is left, and reports it under the old epoch. It may repeat `saved` ranges |
| Refusal | Keeps the packets. The publisher exits once they are saved, or after 5 s without progress |
| Takeover | A running publisher also saves the feed's other spools under `ROOT`, once their publishers have exited |
| SIGKILL | Loses the last 10 to 15 ms of input, unless the live path carried it |
| Power loss | Loses the input that no archive has and that is not synced. The spool is synced every 50 ms once the live path has brought no packet to any archive for 0.5 s, so that is at most 0.6 s, and about 0.1 s later in an outage. Beside a live path that is only late, it is synced every second from a lag of 2 s on |
| Hung disk | Raises `spool_stalled`, also at start-up. The live feed goes on, and up to 512 MiB of unsaved packets wait in memory, from where archives fetch them. Stop such a publisher with SIGTERM: after SIGKILL, the kernel keeps its ports bound until the disk answers |
| Full, read-only or failing disk at start-up | Raises `spool_full`. The feed starts, and the spool is opened once the disk works |
| Read error | Raises `spool_unreadable`. The packets stay, and are read again every second. Damaged ones are given up after a minute or two |
| Limit | `--spool-gb`, by default 64: four hours at 35 Mbit/s |
| Full | The live feed goes on, and is saved while it reaches two archives. Other new packets are lost, counted, and replayed as a gap, also after a restart |

### Timestamps

A publisher stamps packets by its host's wall clock, unless more of its ingests and archives agree on another time, to
within 10 s, than on the host's. The host has one vote. A publisher that is outvoted takes their time and raises `clock_wrong`.

| Event | Effect |
|---|---|
| The clock moves by more than 100 ms, in a step or a slew above 500 ppm, or is outvoted | A new epoch starts. Subscribers get `epoch_changed`, and miss nothing |
| A publisher with a wrong clock records before it reaches any node | The spooled packets get the corrected time before they leave the host. They are saved, and not delivered live |
| That clock is before the grant's `--not-before` | The input is spooled, in up to half of the spool, where the newest replaces the oldest. What follows the grant's start by the corrected time is saved |
| The clock is behind by under 10 s at `--not-before` | It is not outvoted, because the nodes may be the wrong ones. That much input is discarded, counted in `feedrelay_saving_discarded_granted_packets_total`, and raises `granted_input_discarded` |
| It exits before its clock is corrected or any node is reached | The next publisher corrects the spool's time. If the host was rebooted or suspended in between, it can only assume that a clock that is still behind was behind by as much. Otherwise the wrong time stays, and `replay` writes a `time_unconfirmed` event, with `epoch` and `latest_end`, for every range that may contain it. `prune` and `delete --to` then treat the epoch as recorded when that publisher first learned the time, unless `--epoch` selects it, or `--from` is given too and the epoch began less than an hour earlier |

## Repair

Archives compare their ranges continuously, and fetch what they lack from each other.

| Event | What happens | Operator's part |
|---|---|---|
| Crash or power loss | The archive cuts off its torn tail, serves at once, and fetches what it missed | None |
| Empty or old disk | The same | None. To save time, you may seed the directory with a copy of a peer's. The archive syncs what it finds |
| Damaged block | Found by a read or by scrubbing (`--scrub-mbps`, default 200), and fetched again | Check the disk |
| Removed or truncated segment | Found within 5 s, plus 1 s per 1,000 segments, and fetched again | Stop what removes files |
| Read error | The blocks are not served, and are read again every second. After 5 s they are also fetched from peers. Their files stay | Check the disk |
| I/O error at start-up | The archive raises `read_failed`, answers nobody, and tries again every second. If it cannot create or write to its directory, because the disk is full, read-only or failing, it exits with 1, and its unit restarts it | Check the disk |
| Full disk, failed sync | No acknowledgements. It tries to write every second, and then catches up | Free space, or replace the disk |
| Archive unreachable, or unable to write, for 15 s | Another archive, if there is one, takes over its feeds and copies them | If it is gone for good, remove it from `network.toml` and reload |

An archive is **caught up** while every peer has answered it since its start, and it has lacked no packet of its feeds for
5 s, and its own configuration has every peer's `draining`. Otherwise `feedrelay_archive_caught_up` is 0, `/health` fails, and `feedrelay_archive_feed_missing_packets` counts what it
lacks. Replace a disk only while all other archives are healthy. If the missing packets are lost on every archive, `delete`
their sequence range, which `replay` reports as a gap.

Copies that an archive took over stay when the replica returns. Recordings are not encrypted on disk.

An archive records at most 32,768 epochs (publisher runs) of one feed. Further ones stay in the spool until an operator
deletes old ones.

### Removing or replacing archives

A draining archive goes on recording and serving, and counts as no feed's replica, so the others copy its feeds. A new archive also
copies its [delivery records](record-rules.md#how-it-works).
Its copy of a new packet counts only while fewer than two other archives answer. If several archives drain, each also waits until
one that remains has the packet. While they reach no such archive, new packets stay in the spool. Unset `draining` to save them.

1. [Add](../docs/operations.md#add-or-remove-a-node) the new archives, if any. At least two must remain.
2. Grant new profiles to the venues and to the rights-holders that replay, and restart the publishers with them. A profile
   uses only the archives that it lists. Give a holder's grant a `--not-before` at the start of its old rights, or it cannot replay earlier matches.
3. Set `draining = true` for the archives to remove, and reload all nodes.
4. Wait 5 s, and then until `feedrelay status --config FILE --node NAME` exits with 0 for every archive that remains. Restart one that has rejected the reload.
5. Remove the draining archives.

## Deleting

Only `feedrelay delete` and [`prune`](#retention) delete packets, and an archive erases a packet only if a signed order names its epoch and sequence number.
`delete` takes the selection options of `replay`, or `--all`, and without `--yes` only shows what it would erase. It deletes nothing unless the archives vouch for the
listing, and it erases only packets whose timestamps are proven to be in the range, reported and unsaved ones included. Packets that are published after the command are kept, even if `--to` lies in the future.

Two publishers of one stream stamp a payload differently. `delete` with a time therefore also erases, and shows, the copies in other epochs of the packets that a
replay returns with selected timestamps. `--epoch` leaves all other epochs alone, and a replay then returns their copies.

It signs with `authority.toml`, which must be beside `network.toml`. Every archive checks that signature, also
when a peer passes the deletion on, so an archive's key cannot erase another archive's copy.

A deletion is recorded on two archives before the command succeeds, and spreads to the others, so an archive that was down
or restored from an old disk deletes the packets too. It starts to free space at once, between commits, even on a full disk. It is not a secure
erase: a block that also holds other packets stays on disk, though its deleted packets are never served.

### Packets that arrive later

A spool may hold selected packets that no archive knows of. Each deletion therefore has a **hold**: packets of its times that arrive later are saved, and not served.
A replay reports them as `deletion_pending`, and the archives raise that alarm. For a standby's or a replaced publisher's recording, the hold is 30 s wider on both sides.
`delete --yes` exits with 4 if it knows of an epoch that may still deliver selected packets; what it has listed is erased all the same.

| Command, with `--feed` and `--yes` | Effect |
|---|---|
| `delete --resume` | Erases the withheld packets that belong to the deleted times, and serves the others. It locates those times in a copy by the digests of 32 erased payloads at each end. The holds stay for further spools |
| `delete --release` | Serves all withheld packets, and ends the feed's holds |
| Either one with `--epoch E` | Only for that epoch |
| `delete --epoch E --first-sequence N` | If its publisher is not connected, also ends the epoch, so that replays and deletions no longer wait for a destroyed host. If the host returns, the end is void, and its packets from before the command are withheld |

A hold ends at the command. Archives find that moment in an epoch by monotonic clocks, so a wrong wall clock does not move it. If the publisher's host has rebooted, or the archives have restarted,
before they heard of the epoch, only its timestamps and the median of the operator's and the archives' clocks remain. The limits follow from that:

- A later recording whose clock was behind is then withheld. Check the output of `--resume` before you add `--yes`, and use `--release --epoch` for such an epoch. `--resume` keeps one whose timestamps no node has confirmed, unless `--epoch` names it.
- A spool whose timestamps are outside the hold is served.
- In a copy that has none of those 32 payloads, the times are converted by the offset at the takeover, so jitter can move each end by a few packets.

### Retention

```sh
feedrelay prune --config network.toml --keep-days 30 --yes
```

This deletes all that is older than 30 days, also of feeds that have left `network.toml`. `--feeds PATTERN` limits it, so that
feeds can have different periods, and without `--yes` it only shows the selection. It signs and checks each deletion as `delete`
does. It has no hold: its next run erases what has arrived since. Run it daily from cron or a systemd timer on the host of `authority.toml`. It deletes nothing if that host's clock is
over a minute ahead of an archive's. Delivery records are kept.

## What a replay returns

Each saved packet in the range is returned, is a duplicate of a returned one, or is named in an `alternate` event, whose fields fetch it:
`--epoch E --first-sequence F --last-sequence L`. The replay counts the three, and exits with 4 if they do not add up.

A publisher that goes on the air records a [link](../docs/standby.md#joins): the epoch and the packet that it continues. The *chain* consists of each
linked epoch up to its child's link. A replay returns the chain whole and in order, so outside a fork it has all that subscribers got. If two epochs overlap in
time and no link orders them, the one that aired is in the chain; if both did, the one with the higher term.

All other saved packets are *side ranges*: what a replaced publisher went on recording, a standby's recording of an outage, and input that
no ingest had accepted yet. They only add to the chain:

| Packets of a side range | Result |
|---|---|
| The chain has their bytes at the same position of the stream, also in other datagrams, reordered or twice | Duplicates |
| The chain lacks them between two common packets, and has no packet there that the side range lacks | Inserted, unless a publisher switched encoders there |
| Both inputs lost packets between the same common ones | Inserted by their RTP sequence numbers with `rtp://` or `rist://` inputs, otherwise `unordered` |
| They arrived in a *break*: before, between or after the chain's epochs, or in a pause of over 1 s | They fill it, one side range at a time: an epoch's own tail first, a refused publisher last and never while another had the feed. The same stream joins at a common packet. Another one starts at a keyframe and ends by the clock, with `discontinuity` events |
| The rest | Alternates |

Two recordings are the same stream if they share a datagram that occurs once in each. In MPEG-TS it must hold a PCR and audio or video, because two encoders can have equal
tables, stuffing and still pictures. The clocks of two epochs are compared through the ingests and archives that saw both.
A fill in other datagrams is joined by its bytes: in MPEG-TS at a PCR, otherwise at an overlap of at least 16 bytes.

Recordings of earlier releases have no links. A standby's cut is read as one, and any other epoch that aired is ordered by its time, as an `estimated` join. If an epoch without a seamless cut begins with
some of the last 1,024 payloads of another spool's epoch, those are duplicates.

## Exit status

The exit status is 3 if the grant does not allow the replay, and 4 if it is incomplete:

- It has a gap: packets are missing, unsaved or deleted between others, at the start of an epoch, or in an explicit sequence range.
  An unsaved packet of a side range is a gap only in a break.
- Packets are withheld for a deletion, or an alternate has the status 4.
- Nothing is recorded in the range. A replay that returns no packet leaves an existing output file unchanged.
- An open epoch may have further packets in the range: before the next epoch starts, or in any later pause of over 0.5 s. It has none if its publisher has reported that it is past `--to`.
  A publisher records the end when it exits in order. After a crash, the next publisher with the same `--spool-dir` does. If that spool is lost, an operator ends the epoch
  with `delete --epoch E --first-sequence N`, and the message gives both numbers.
- A standby may have packets for such a pause, because it was killed, or cut off from the archives or the ingests, before then. Archives learn of it from itself or
  through the active publisher. Its run ends like an epoch, and at a takeover.
- A side range of a byte-identical loop has filled a hole, and no exact link tells its pass.
- An SRT or RIST output has given up packets on the way to its decoder.
- `--from` or `--first-sequence` selects packets from before the grant's start.
- A time, or its keyframe, lies among packets that no reachable archive holds.
- The archives cannot vouch for it. A saved packet is on two of them, so at most one may be unreachable, missing from the
  profile, or not yet compared with all its peers since it started. The replay still returns all that it can get.

After SIGINT or SIGTERM the exit status is 0, the last event is `incomplete`, and an output file, unless it still has its earlier contents, is renamed to
`FILE.partial`, which that event's `output` names. With a pipe, only the event and a warning show that the output is short.

A time range may extend beyond an ended recording, or into a deleted start or end; the last log line gives the times that were
covered. Packets that were lost with their publisher before they reached its spool or an archive are unknown, and are no gap. Recordings of
0.2.0 and earlier have no recorded ends, and count as ended.

## Limits

| Limit | Signal |
|---|---|
| Without RTP numbers, adjacent losses of two inputs have no order. With them, that holds only if both inputs lose 15 or more packets in a row | `alternate` (`unordered`), status 4 |
| A dropout of under 0.5 s looks like the spacing of packets. Only the spool of a publisher that is cut off can show it | `open_epochs` |
| A join that repeated or skipped payloads live does so in the replay | `join` is `estimated` |
| Two publishers can both be accepted, in a partition or just after all ingests have restarted. A replay follows one, which need not be the one that subscribers got | `fork` |
| A replay returns what is saved when it begins. A standby can later save packets that the active publisher's input lacked. A process that has reached no node since its start is unknown | `open_epochs`; status 4 for a pause |
| Without RTP numbers or continuity counters, two encoders that share most datagrams look like one stream of which both inputs lose many | `alternate` (`unordered`), status 4 |
| Without RTP numbers, a lossy input, or one that also fills an adjacent break, may lack some of the missing packets that it replaces | `gap`, status 4 |
| Recordings in other datagrams that overlap by under 16 bytes, in padding, or in MPEG-TS without a PCR, can be equal by coincidence, so those bytes repeat | `discontinuity` |
| An archive cannot tell its disk from a restored snapshot, so one that restarts while another is down may lack packets that only those two had. Deletion stops too, until the other returns or is removed from `network.toml` | Status 4 |
| A replay can contain a standby's packets that never aired, for instance before the first publisher started | `aired` is false |
| Two copies are compared within 30 s and about 49,000 packets, or 32,768 at the ends of a time range. Beyond that they count as two streams | `alternate` (`other_stream`), `discontinuity` |

A replay buffers up to 87 MB ahead. Within 30 s of a side range it also holds a window of up to 175 MB.
