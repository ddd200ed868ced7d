# When a packet is saved, and when a replay is complete

## Acknowledgements

The first version reported a packet saved when the newest reports of two disks contained it, each at most 2 s old, and
forgot an archive's report when its connection closed. A test that wiped the only archive with a copy, and started the
second at the same moment, showed the flaw: the second fetched the spool and reported before the publisher had noticed that
the first was gone. The packets were "saved" with one copy. No lifetime closes that window, because a frozen second archive
can resume at any time.

| Option | Added save lag |
|---|---|
| Shorter lifetime | None, but it only narrows the window, and fails on long paths |
| Both archives confirm after the second report | One ocean round trip |
| **The first archive confirms after the second report** | One round trip to the first, which is usually the local one |

The confirmation shows that both disks held the packet at once. If it is slow in coming, the other archive must confirm in
its turn. Disk IDs are still compared, so that archives on one disk do not count twice.

## Who fetches what

Pushing the spool to the archives would need a second transfer mechanism. Instead a publisher offers what is overdue, and
the archive fetches it as it does from a peer. Offers wait 1.5 s, and peers' inventories age 1.5 s, so that nothing on the
live path is fetched as well: without faults, the test's archives fetch no packet at all.

## Vouching

An archive cannot tell its own disk from an old copy of it.

| Option | Problem |
|---|---|
| **Vouch after comparing with all peers, without fetching** | Chosen. One dead archive and any restart leave every replay incomplete |
| Vouch after comparing with all but one | A wiped archive vouches while the only other copy is on the absent one |
| Vouch only after fetching all that is missing | Replays wait for a rebuild, and a full disk never vouches |
| All but one, unless a peer has seen more on this disk | Used until it gave a wrong answer, see below |
| The same, with the manifest tied to its inode and birth time | Not built. It detects `cp`, but no block-level snapshot |

Inventories carry the ranges that are known to exist, so an archive that has compared can name a gap before it has fetched
anything.

Peers used to keep each other's disk ID and packet count. A peer that was down during the recording has seen nothing more,
so an empty or old disk passed, and a replay exited with status 0 without 2,000 saved packets. No cleverer rule exists. With B
down, "A and C restarted" and "C stopped, A and B saved more, A was rolled back to that moment" leave identical disks on A and
C. One of the two must be answered wrongly or both as unknown, and an unknown costs only a status: the replay still returns
every packet that it can reach. The marks are gone from the code.

## Control traffic

With 64 feeds at 0.45 Mbit/s, a report per commit, its confirmation, periodic offers and a probe per second on every path
came to more datagrams than the feeds themselves. The lab's one emulator thread, sized by bitrate, saturated; its queue
outgrew the channels' silence timeout, and nothing was saved. Slow feeds now get at most a report per 150 ms, a confirmation
postpones the periodic offer, and idle paths are probed every 4 s. The emulator got more threads in the same change, so the
two effects were not measured apart. With two archives, the 99th percentile of the save lag was then 836 ms.

That limit on reports is gone again. Acknowledgements now travel with answers and a third copy is not confirmed, which pays
for it, and the 99th percentile of those feeds fell from 786 to 684 ms in the simulator.

## Save lag

The live path takes 135 to 210 ms to a remote archive at the median and 240 to 310 ms at the 99th percentile, because it
batches and paces. With two remote archives, the commit interval, the report and the confirmation add 325 ms. That leaves the
wait behind holes. With 12 feeds at full rate:

| Collections waited | 99th percentile, 3 archives, simulated | 2 archives, simulated | 2 archives, real | Index entries, real |
|---|---|---|---|---|
| 3 | 545 ms | 729 ms | 721 ms | 1,715 |
| **2, with three working archives** | 537 ms | 721 ms | 717 ms | 1,866 |
| **1, with two** | 449 ms | 635 ms | 639 ms | 3,108 |
| 0 | 410 ms | 578 ms | | |

The index is an archive's main memory cost, so the shorter wait is used only where the margin is thin.

## Findings of a review

| Finding | Choice |
|---|---|
| A publisher that took over from a running one used a second spool, and the first was saved only at the next restart | A thread saves every unlocked spool of the feed |
| A replay asked an archive with a hung disk forever, if no other had the packets | Its listing is ignored once it has stalled for the timeout |
| A range that ended in the unsaved start of an epoch counted as complete | It is incomplete while the publisher reports such old packets |
| An archive with a full disk stayed a replica, so no other took its feeds | Inventories say whether it can write |
| A publisher could add epochs without limit | A limit per feed. A limit on their rate would delay the saving of a publisher that merely restarts often |
| A signal must give exit status 0, and a short file must not look complete | The file is renamed afterwards. Writing under a temporary name would break readers that follow the growing file |
