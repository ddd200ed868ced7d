# A publisher that restarted with both ingests left a hole, although its standby had the input

**Found by** the independent core test (model-run). The time of the restart neither aired nor reached the archives.

**Cause.** Restarted ingests know of no standby, and accept the restarted publisher at once. The standby waits 1.5 s for a publisher to redial, and recorded only after a whole delay without an ingest.

**Fix.** An ingest must not lose the roles of a feed's publishers by restarting.

- Gateways keep each ingest's last view of a feed with a standby, and return it in their answer to its query for the last packet.
- A new publisher waits for the first answer, until the ingest has run for 1 s, and becomes the standby if the other publisher is running.
- A standby redials as early as an active publisher. With the same stream, it reserves the feed during its first 0.6 s of contact.
- A standby with the same stream records its history whenever the active publisher changes without a takeover.

**Test.** `ActiveRestartTest`, `LongDowntimeTest`, `StandbyTest.RecordsTheDowntimeOfAPublisherThatRestartsWithItsIngestsAndGateway`.

With real processes at a delay of 2.5 s, six restarts after 1 s missed 6 packets live in total, instead of about 100 each. Two restarts after 2 s missed 292,
because the redial and the 0.6 s of contact exceed the rest of the delay. All were recorded.

**Regression.** The independent check of the fixes (model-run) killed the standby too. The restarted publisher became the standby of a dead publisher, and
discarded up to 1.75 s of input before a keyframe, in the recording too. A view from before the ingest's start now makes a standby only after
its active publisher is heard again, or a standby has reserved the feed. The new publisher spools its input while it waits for that.

**Cost.** That wait lasts until the ingest has run for 1 to 1.5 s. If the standby has died, it costs live packets at short delays: about 0.8 s at a delay of 0.3 s.
A restarted standby that gets a keyframe during the wait takes over there. In both cases, the earlier input is only saved.
After a change without a takeover, up to 1.5 delays of input are uploaded twice.

**Still open.** If the gateways restart too, that time is saved but does not air: the last test's last check is expected to fail. Ingests would have to hold
back every new publisher until a standby has had the time to redial. That is not built, because feeds without a standby would lose input at short delays.

**With a later copy.** The independent network check (model-run) delayed the standby's input by 400 ms. The recording ended before that copy had passed the
downtime, and a replay omitted the packets whose timestamps overlapped the new epoch. The standby now records for its lag plus one timeout, so both
epochs share payloads. `StandbyTest.RecordsUntilItsLaterCopyHasPassedTheDowntimeOfARestartedPublisher` shows it.

A running standby with another stream reserves nothing, so the restarted publisher may air first. It did in 1 of 5 simulated restarts.
