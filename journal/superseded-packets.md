# Replay with two publishers

A frozen publisher was replaced. When it woke, it read its socket's backlog with the kernel's timestamps, and saved it. A range
of 10 s then replayed as 17 s. A refused rival avoided the same fault by emptying its spool, which lost real recordings after
`unknown_feed` or an expired grant.

| Option | Problem |
|---|---|
| The replaced publisher discards its backlog | It may be the only copy. One that reaches the archives and no ingest does not know that it was replaced |
| Archives refuse packets for a time that they already have | The first upload wins, and may be the one that did not air |
| The later epoch hides the earlier one | A refused rival hides the feed, and a clock difference hides packets that aired |
| **Record when each epoch was on air, and let replay choose** | Chosen. Nothing is deleted, and an aired packet is never hidden |

Air time only grows, so archives merge it like their other knowledge. It has two sources. The live path gives exact ends, but
nothing while the archives are down. The publisher knows it from the ingests' acceptances, which echo the request's send time: a
reply that waited in a frozen process's socket proves nothing about the present.

The cut between two epochs is a time, and two publishers stamp one datagram a little apart. A margin would avoid repeats and
hide payloads that only the first one had. Replay compares payloads at the cut instead.

A publisher that is accepted again would send a backlog whose slots have not passed, and so air it a second time. The ingest
therefore tells it the age of its predecessor's last packet, and it sends nothing older.

A standby can build on this. It publishes from that age on, with its own arrival times, and may spool all the time: what it
did not air is superseded. It should refine the age to a payload, as replay does.

## Durability of air time

Random scenario 510400 lost a saved payload. A standby took over, and the standby and all archives were killed within 3 s. Its
packets were synced and reported saved, but its cut and air time were not: the manifest followed 2 s later, and the spool wrote
them only with a sync. The replaced epoch's air time had been written, so replay left out the successor's first 7 packets as
superseded. The replaced epoch lacked one of those payloads. The first guesses, a declined backlog and the damaged disk, were wrong.

The invariant: whatever makes replay return a packet is synced before an archive reports that packet.

| Option | Problem |
|---|---|
| Write the manifest before every report | Two more syncs per commit, for air time that almost never decides anything |
| Store air time in the segments | A new storage format |
| Fill a hole from superseded packets | It hides the symptom: a replay without the cut can also repeat or omit payloads silently |
| **Withhold the report while a cut, or air time that overlaps another epoch's, is not synced** | Chosen. It costs a manifest write or two per takeover, and one per report while two clocks overlap |

A crash can still leave a cut with only the start of its epoch's air time, or one archive with neither. The client therefore
ignores a superseded span that lies within the merged air time of the epoch, or of the epoch that it replaced. The spool writes a
cut at once, for the case that no archive has received it.

The selection by air time that this file describes was later replaced; see [bug-replay-omits-saved-packets.md](bugs/replay-omits-saved-packets.md).
