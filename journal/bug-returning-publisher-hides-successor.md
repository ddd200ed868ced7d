# A returning publisher hides its successor's epoch

**Found by** the independent test of the publisher fixes (model-run).

**How it shows.** A is cut off or frozen, B airs and stops, and A returns before B's first slot. None of B's packets is released: over 5 s at a delay of 8 s.

**Cause.** Probably a heartbeat of A's old epoch leaves before `review_predecessors` runs, so `ReleaseBuffer` stays in that epoch.

**Not fixed.**
