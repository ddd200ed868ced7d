# A wrong wall clock kept releases late after a takeover

**Found by** the independent check on 256 machines (model-run).

**Symptom.** A standby took over on a congested uplink, and all subscribers of its feed released 41 to 50 ms late. Most recovered within 4 s, but 7 of 54 sites stayed
late for the remaining 80 s: 5.1 million packets.

**Cause.** The new epoch's first offset came through the queue. [An estimate that agrees with the wall clocks](../clock.md) within 3 ms was kept against any later measurement, because a wrong clock
is rarely that close. But the estimate passes every value while the queue drains, and the machines' wall clocks were tens of milliseconds apart. The offsets were not logged, so this is inferred:
two sites on one machine had the same error, and the sites that stayed 48 ms late had wall clocks about 7 ms further behind than those that stayed 41 ms late. A unit test reproduces it.

**Fix.** Only an agreement of 5 s confirms an estimate. The check on separate machines has not been repeated.

**Test.** `SourceClock.NoWrongWallClockHoldsAnEstimateThatPassesIt`.

**Cost.** In the first 5 s of an epoch at a node, unsynchronized wall clocks that are right no longer protect against a direction that gets shorter.

**Since then** a standby's first offset no longer comes [through that queue](new-epoch-on-asymmetric-link.md).
