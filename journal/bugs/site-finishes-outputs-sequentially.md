# A site's stop took the sum of its SRT outputs' latencies

**Found by** a tester of the clients (model-run).

**Symptom.** With 16 outputs of `latency=2000`, the stop failed after 30 s with status 1, and 3 of 17 final records were missing.

**Cause.** An SRT output waits for its latency before it closes, and `FeedReceiver::finish_outputs` finished one after another.

**Fix.** Each output finishes on a thread of its own.

**Test.** `test_a_site_finishes_the_srt_outputs_of_a_feed_concurrently`.

**Cost.** One thread per output during the stop. Final records have no fixed order. At the thread limit, the stop is sequential.
