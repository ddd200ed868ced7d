# Open: a takeover after a downtime of all ingests misses slots

**Found by** the check of [bug-restart-with-ingests-loses-standby-input.md](restart-with-ingests-loses-standby-input.md).

**Symptom.** The active publisher and both ingests fail together, for less than the delay of 2.5 s. In virtual time, at 200 packets/s, a downtime of 1.1 s
costs no packet, 1.5 s costs 9, and 2.1 s costs 116. Subscribers report them as a gap, and the recording has them. If the active publisher survives, 2.1 s costs none.

**Cause.** After its redial, the standby needs 0.6 s of contact before it takes over. Until then, a failed publisher looks like one that has yet to redial.

**Not tried.** A shorter wait would replace a working publisher whose handshake is slower, which costs a keyframe interval with another stream.
A restarted publisher would have to prove that it replaces the active one's process, and the protocol has no identity for that.

**Test.** `DowntimeWithinDelayTest.ATakeoverMissesNoSlot` is expected to fail.
