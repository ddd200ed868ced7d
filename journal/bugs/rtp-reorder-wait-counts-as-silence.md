# The wait for a lost RTP packet counted as a failure of the encoder

**Found by** the independent client test (model-run).

**Symptom.** With a backup and `max_delay=500000`, one lost datagram gave `input_lost`, and the rest of the keyframe interval was discarded without a count.

**Cause.** `InputHealth` did not see the packets that waited behind the hole, and its timeout is 100 to 500 ms.

**Fix.** While an input holds packets behind a hole, its timeout is longer by `max_delay`, if the delay covers that (`bug-rtp-reorder-wait-delays-failover.md`).

**Test.** `test_the_wait_for_a_lost_rtp_packet_is_no_failure_of_the_main_encoder`.

**Cost.** An encoder that fails directly after a loss is replaced up to `max_delay` later.
