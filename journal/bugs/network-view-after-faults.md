# The network view was wrong after a cut or a node's death

**Found by** the independent dashboard test (model-run), and by reading the documents against the promise of a true status. A dead edge's or gateway's
load counted twice for 3 s. A cut of one path left no event. A region whose direct paths were cut showed as unreachable while it delivered.

**Cause.** A summary counted for 4.5 s, also after others had taken over its load. No event existed for paths. Summaries took only direct paths.

**Fix.** An overdue summary adds load only up to what the delivery records show, and its queue only in place of a shorter one. A region's leader
records `path_down`. A region that does not answer is asked for through the other gateways.

**Test.** `LoadThatHasMovedFromADeadNodeCountsOnce`, `ACutOfOnePathIsOneEvent`, `ARegionWhoseDirectPathsAreCutIsSeenThroughAnotherUntilItDies`.

**Cost.** While a watched gateway lacks a region, one gateway of each other region collects summaries too.
