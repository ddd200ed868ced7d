# An interrupted replay renamed the user's file, and a failed one wrote no last event

**Found by** the independent storage and connector tests (model-run).

**How it showed.** SIGINT before the first packet renamed an earlier, complete `clip.ts` to `clip.ts.partial`. With a full output disk, the last
event was `started`.

**Cause.** The rename did not depend on a packet having been written, and the error path returned before the event.

**Fix.** A file that still has its earlier contents keeps its name, and every outcome writes a last event.

**Tests.** `tests/e2e/test_replay_output.py`.
