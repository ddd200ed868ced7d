# A replay or a rebuild stays on an archive with a slow link

**Found by** the independent core test (model-run).

**How it showed.** With 40% loss or 1 Mbit/s between the client and the nearest archive, a replay of 5 s had not ended after 20 s. With 30% loss
to one peer, a rebuild of 20 s was 60% done after 60 s. In both cases a healthy archive was idle.

**Cause.** Any incomplete message counts as progress, however slowly it grows, and packets that one source owes are requested from no other.

**Tried and undone** (10a89ed). A low rate alone does not say whose link is slow, so a slow transfer timed a duplicate request to each idle archive, and moved if that was three times as fast.
The finder's cases then ended within 9 s. The independent check of that fix (model-run) found two worse faults:

- On a downlink of 9 Mbit/s, the duplicates cost a live subscriber of a 5 Mbit/s feed up to 470 packets, at 3 of 4 sites.
- After a short fault of the nearest archive, a replay stayed on a slower one. It took over 100 s instead of 11 s.

**Fix for replays.** Requests move, and are never duplicated. A link lags once its replies are 2 s behind the time that they cover. The replay then closes that channel, and prefers an archive that has not lagged, or that
was 1.5 times as fast when it did. The nearer archive is preferred again after 5 s, and that time doubles. A first version compared no rates, and moved after growing timeouts. Behind a slow link of its own, the client then received 1.6 times the recording.

| Simulated replay of 40 s at 1 Mbit/s | Time |
|---|---|
| The nearest link has 0.3 Mbit/s | 5.2 s |
| Two links share 0.5 Mbit/s | 8.9 s |
| The client's own link has 0.8 Mbit/s | 75 s, with 1.22 times the recording's bytes |

**Cost.** Behind a slow link of its own, a client discards about 3 s of transfer for each further archive.

**Fix for rebuilds.** Peers already share a large rebuild, but each keeps the up to 53,248 packets that it was asked for. Real time is the wrong measure, because a rebuild covers many feeds.
So the same monitor counts only the time for which another peer is idle and has those packets. After 2 s and eight round trips of that, the archive closes the channel, unless the idle peer has lagged
within 30 s and was not 1.5 times as fast. The rebuilds of the tests end within 15 s behind 0.3 Mbit/s, and within 8 s behind 7 Mbit/s. Behind a slow link of its own, the archive receives under 1.3 times the recording.

**Cost.** A move discards the reply in transit, and the peer's inventory is back after about 2 s. Behind a slow link of its own, an archive moves about every 30 s once the last window is requested.

**Tests.** `SlowLink.AReplay*` and `SlowLink.ARebuild*`.
