# A restarted publisher preempts a standby that waits for its later copy

**Found by** the independent test of the publisher fixes (model-run).

**How it shows.** With the standby's input 4.5 s later, 2 s are lost in 2 of 3 runs, nearly all without a gap. Replay lacks them and exits with 0.

**Cause.** By reading: nothing reserves the feed while the standby waits for `is_copy_due`.

**Not fixed.**
