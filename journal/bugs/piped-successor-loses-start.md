# A successor lost the start of its pipe while it waited for a stopping publisher

**Found by** the independent clients test (model-run). Release 0.2.0 did not have it.

**Symptom.** After `kill PID; cat next.ts | feedrelay publish --input -`, the clip's first 0.7 to 2.6 s were missing live and in the replay, without a gap.

**Cause.** A pipe was read after 200 ms without an acceptance, so that it is recorded during an outage. Input from before the predecessor's end does not air.

**Fix.** An ingest tells a queued publisher that its predecessor is stopping. The pipe is not read while one does, nor for 1.5 s afterwards.
Without that time, 0.4 s without a reply still lost the start, as the independent check of the fix (model-run) found.

**Test.** `test_a_successor_publishes_its_whole_pipe_after_a_stopping_publisher`.

**Cost.** A live writer's stream is later by the wait, and the writer blocks after 1 MiB.

**Limit.** A pipe is still read if no ingest has replied within 200 ms of the start, or later for about 2 s.

**Since then** such input is always saved, with the role `pending`, and a replay returns it or names it with status 4. Before, it was discarded if the
acceptance came within 500 ms. Later it was also made to air, after the predecessor's end and 15% faster, as far as the publisher's history of 1.5 delays has it.
Test: `test_a_pipe_that_was_read_before_any_ingest_replied_airs_whole`.
