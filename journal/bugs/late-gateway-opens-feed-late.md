# A gateway that lagged opened a new feed too late for its first subscribers

**Found by** `joins-on-slow-gateways`, in 2 of the 24 seeds from 1000000.

**Cause.** Until both ends know an epoch, a request names its first slot as a margin. The gateway added that margin to the time at which it read the
request, which was 0.29 s after its arrival, and so pulled the feed from a slot 0.23 s after the edge's. Fetching the start took further round trips through its
late input, and the subscribers lost their first keyframe.

**Fix.** The margin counts from the request's arrival. All 24 seeds pass. 40 other seeds pass with and without the fix.

**Tests.** `LateInputTest.TheMarginOfARequestCountsFromItsArrival`, and `joins-on-slow-gateways/1000001`.
