# A gateway took its own stall for the capacity of its uplink

**Found by** the run on 256 machines (model-run).

**How it showed.** Within 0.2 s of a pause of 3 s, a gateway logged `uplink_saturated`, reduced its load to 0 and suspended all seven feeds.

**Cause** (from the log and the code; the unit test reproduces it). `LoadMeter` excuses a stall only if no measurement is in progress, because a node without CPU time stalls too.
This gateway was already limited by its uplink. The slack that the stall had cost then counted as lost in one sample, which gives a served fraction of 0.

**Fix.** A worker that was waiting for its uplink had CPU time to spare, so it gets the same time to recover as an idle one.

**Test.** `LoadMeterTest.AStallDoesNotLowerTheCapacityOfAFullUplink`. The fix has not run on those machines.

**Cost.** A real shortage is noticed up to 4 s later after such a stall, unless the uplink's limit has been measured.
