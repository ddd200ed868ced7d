# An RTP input did not reorder a sender's first packets

**Found by** the independent client test (model-run).

**Symptom.** If the third packet of a restarted encoder arrived first, the first two were lost, or were published after it.

**Cause.** The first arrival of an SSRC was released at once, so its predecessors looked like another run.

**Fix.** A sender's first packets wait for `max_delay`, at most 30 ms, and the run starts at the lowest of them. They keep their arrival times.

**Test.** `RtpReorderBufferTest.ReordersTheFirstPacketsOfEachSender`. `ReordersAndDropsDuplicatesAcrossTheWrap` now sends its first packet 30 ms earlier.
