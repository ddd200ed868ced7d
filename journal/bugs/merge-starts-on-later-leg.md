# A merge that started during a stream followed the later leg

**Found by** the independent connector test (model-run).

**Symptom.** With `max_delay=200000` and a skew of 205 ms, half of the starts released 205 ms late for the whole run.

**Cause.** `RtpMerger::start_stream` compares one leg's first sequence number with the other's last. Since the fix in `bug-rtp-start-not-reordered.md`, that one arrived `max_delay` later.

**Fix.** The comparison uses the packets that arrived in the first 50 ms, or until the other leg's first packet.

**Test.** `RtpMerger.FollowsTheEarlyLegWhenTheFirstPacketsWereBuffered`.
