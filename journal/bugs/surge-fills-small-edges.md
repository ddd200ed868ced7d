# A surge that fills many small edges suspends admitted subscriptions

**Found by** the simulations (model-run). **Not fixed.**

**How it shows.** 800 requests in 2 s fill 100 edges of eight subscriptions. In 3 of 4 seeds, a few of the newest are suspended as `edge_full`.

**Cause,** from one trace. The last two newcomers of an edge lose it 0.2 s after their acceptance, apparently to a subscriber that has changed its source. Only seven of 800 slots are free.
An edge names vacancies only after it has reported a waiting claim, but the subscriber moves on to the next full edge every 60 ms, so its packets run out first.

**Test.** `scenarios.expected_failures/surge-fills-small-edges`. With 40 edges, none of three seeds fails.
