# A replay to an SRT decoder was complete although libsrt had dropped packets

**Found by** the independent connector test (model-run).

**How it showed.** The link to the decoder was cut for 3 s. It got 4,005 of 5,000 packets, and `replay` wrote `complete` and exited with 0.

**Cause.** The replay never read the output's count of dropped packets, which `subscribe` reports.

**Fix.** It reads the count after the output has been flushed. Any drop makes the outcome `incomplete`, with exit status 4.

**Test.** `test_a_replay_whose_srt_decoder_stalls_is_incomplete` in `tests/e2e/test_replay_output.py`.
