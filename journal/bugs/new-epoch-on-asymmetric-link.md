# A new epoch that started on a congested or asymmetric link was released late

**Found by** sweep seed 9200764, and by a model-run tester on 256 machines ([a takeover on a congested uplink](wall-clock-holds-a-passing-estimate.md)).

**Symptom.** One direction between a publisher and its ingests gains 200 ms. The publisher restarts, or its standby takes over. With unsynchronized wall clocks,
every subscriber released the new epoch 96 to 101 ms late, and had a gap when the offset was corrected.

**Cause.** The [estimator](../clock.md) ignores a queue because it remembers the path's shortest round trip. That memory belonged to the link, and an ingest opens a publisher's link when it accepts it:
just when a takeover or a restart needs it. A standby that had been connected for hours started from one sample.

**Fix.** The invariant is that an estimate belongs to two clocks, and outlives the connection that measured it. A new link starts from the best earlier one:

- The publisher estimates each ingest's clock from its requests, also as a standby and across reconnections, and appends that to its requests until it is accepted.
- The ingest keeps for 60 s what it has measured of each feed's publisher. A new publisher with the same IP address and boot time inherits it, which covers a restart and a further feed of one host.

The link's first sample takes an estimate only if that needs no negative transit, and if its round trip was over 5 ms shorter. A wrong one is corrected when the queue drains.

| Option | Verdict |
|---|---|
| Start from the previous epoch's offset, as far as the round trip allows | Not built. A standby has another wall clock, and wall clocks are close enough to pass for each other. Monotonic clocks differ by their hosts' boot times |
| Ask the other ingests for their offsets | Not built. A congested uplink delays all of them |
| Let a standby echo the replies, so that the ingest measures | Not built. It enlarges every request, and a restarted ingest still knows nothing |

Seeds of 20 with a release over 20 ms from its slot, with 200 ms in one direction:

| Scenario | Before | After | Largest error after |
|---|---|---|---|
| Restart, all ingests or the publisher delayed | 20, 20 | 0, 0 | 8.0 ms |
| Takeover, with one ingest, all ingests or the standby delayed | 16, 20, 20 | 0, 0, 0 | 4.7 ms |
| Takeover, two bonded uplinks delayed | 20 | 0 | 4.4 ms |
| All ingests restart during the delay, and then the publisher | 20 | 0 | 2.6 ms |

**Tests.** `AsymmetryCaseTest.StaysOnTimeWhenAPublisherRestarts…`, `…WhenAStandbyTakesOver…` and `ClockEstimatorPriorTest.*`.

**Cost.** About 15 bytes in a request that awaits its acceptance. Earlier releases ignore the field, and a standby of one gains nothing. After a restart on a route that has become longer, the offset
follows drift as it does after a route change on a running link.

**Still open.** If neither host has measured the other before the delay began, nothing in the samples shows which direction has it. The same holds for a relay or a subscriber that starts behind such a delay.
