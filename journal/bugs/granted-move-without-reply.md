# A subscriber did not follow a move whose replies were lost

**Found by** `OverloadTest.SurgeOnAnOverstatedUplinkSparesExistingSubscribers`. With other seeds, its existing subscribers lost packets in 5 of 40 runs.

**Cause.** An edge with a full uplink granted a move, and its replies were lost. The old edge learnt of the grant from a gateway, and gave the subscription only spare capacity.
It said so in every reply, but the subscriber waited for the new edge's, until its 1.3 s of margin had run out.

**Fix.** The old edge's `is_replaced` completes a move that is in progress. None of the 40 seeds loses a packet. With only the changes of [shedding-at-the-floor.md](../shedding-at-the-floor.md), 2 did.
