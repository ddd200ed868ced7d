# A replay or a rebuild stayed on an archive with a slow link

**Found by** the independent core test (model-run).

**How it showed.** With 40% loss or 1 Mbit/s between the client and the nearest archive, a replay of 5 s had not ended after 20 s. With 30% loss
to one peer, a rebuild of 20 s was 60% done after 60 s. In both cases a healthy archive was idle.

**Cause.** Any incomplete message counted as progress, however slowly it grew, and packets that one source owed were requested from no other.

**Fix.** A low rate alone does not say whose link is slow, so `SlowLinkDetector` measures it. While a busy source delivers less than 10 Mbit/s,
an idle one is asked for the last sixteenth of what it owes, at most one request. If that reply is three times as fast as both sources were before,
and as the busy one was meanwhile, they share no bottleneck. A replay then treats the archive like one with a slow disk, and a rebuild releases
the peer's claims. No channel is closed, so no listing is lost and the proof of completeness is unchanged.

**Cost.** Behind an access link of 0.8 Mbit/s, the probes add 14% to the traffic of a replay of 6 MB, and 6% to that of a rebuild.

**Still open.** A transfer stays on a source that delivers 10 Mbit/s or more, or a third of a probe's rate, even if its feed is faster. A probe
across an ocean ends before its rate has risen, so a link of 4 Mbit/s can keep the transfer. A probe must also exceed 3 Mbit/s. Without that
limit, a dip behind a lossy access link was mistaken for a slow archive, which added 50% to the traffic.

**Test.** `SlowLink.*`. `ARebuildLeavesAModeratelySlowPeer` is expected to fail.
