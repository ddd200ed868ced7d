# Selection by time, deletion, and what archives withhold

## Times

`delete --from` erased a whole recording. A rebuilding archive answered with the window "from just after my last packet
before the time", which with no packets is 0. That is a safe outer bound for a replay, which filters by timestamp. The
deletion used it as if it were exact.

| Option | Problem |
|---|---|
| Resolve times only on archives that have caught up | A damaged block, a non-replica or a full disk lacks packets just the same |
| Send the times, and let each archive delete by timestamp | The tombstone must be in sequence numbers, or a peer cannot know what not to fetch |
| **Each archive reports both bounds that it can prove; the client intersects them** | Chosen |

A replay takes the outer bounds and a deletion the inner ones. A known packet between the two means that the time is not
resolved: the client waits, and then refuses or reports the replay as incomplete. A keyframe is resolved only if all known
packets between it and the time were searched.

The parts of a split block keep the block's timestamps, and the search took them for exact. Correcting them needs a read per
deletion and again at each start-up, with a window in which they are wrong. They are now treated as bounds, and the search
continues into the next entry. Orders carry their times, so that a replay from the end of a deleted range has no gap.

`tests/archive/random_faults_test.cpp` checks deletions and replays by time against a model that knows every timestamp. One
of its first 256 seeds lost 40 saved packets for an unrelated reason: recovery preferred the newer segment, but within one
segment the older block. A block that was damaged and repaired in the open segment was thus damaged again after a restart.

The first generator passed its default seeds with either original fault put back. It now stalls rebuilds, places selections
next to earlier ones, and deletes by sequence number too, and each fault fails it.

## Signatures

Checking the operator's certificate at the session would not do: deletions also spread through inventories, where any archive
could invent one. So the order itself is signed, stored and passed on. One signature covers all epochs, because 32,768
verifications would stop the archive's thread for seconds. The client used to repeat all deletions that the archives listed,
to finish an interrupted run; with signatures that would have signed a forged one, so it repeats only signed orders.

Deletions in a version 1 manifest have no signature. They bind their own disk. A peer's claim is used only to explain a hole
of which no packet is known, so that a rebuilt archive does not report an old deletion as a gap.

## Slots

| Option | Problem |
|---|---|
| Compare timestamps with the archive's wall clock | A clock that is ahead leaks packets, and one that is behind hides saved ones |
| Cut the listing at the slot | A replay that starts right after `saved` would be complete without those packets |
| **Withhold in the fetch, by the time since the archive learned the epoch's newest timestamp** | Chosen |

No archive learns of a packet before it was stamped, so the estimate of the publisher's clock is never ahead. With a delay of
2.5 s, the newest packet of a replay was 2.78 s old when the command ended, on loopback, in one run. After a restart the last
delay of each epoch is withheld once more. The archive answers "ask again" instead of holding the request, because a delay may
exceed the fetch's stall timeout.

## Disks

The disk ID was a random number in the manifest: different for two directories on one disk, and equal for a copy on another.
It is now a hash of the kernel's boot ID and the whole disk under the directory. It only has to be comparable among the
archives that are connected at one time, so nothing is stored.

## Quota

Timestamps are the publisher's own, so they cannot bound its volume, and dropping the excess would lose a backlog that cannot
be replaced. A token bucket per feed defers it instead. The first version kept the balance when the declared bitrate changed.
Raising the bitrate then raised the reserve for live packets above the balance, and stopped the backlog for 15 minutes; a new
bitrate now starts with a full quota.
