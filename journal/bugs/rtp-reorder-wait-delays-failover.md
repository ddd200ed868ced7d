# A failover after an RTP loss missed the backup's keyframe

**Found by** the independent connector test (model-run).

**Symptom.** With `max_delay=500000` and a delay of 500 ms, an encoder that failed after a loss cost one more keyframe interval.

**Cause.** The wait for the lost packet extended the input timeout beyond the delay, for which the backup's packets are kept.

**Fix.** The extension is limited to the part of the delay above 500 ms.

**Test.** `test_the_wait_for_a_lost_rtp_packet_postpones_no_failover_beyond_the_delay`.

**Cost.** If `max_delay` exceeds the extended timeout, a loss causes a failover. That needs a delay below 840 ms and a `max_delay` of about 100 ms or more.
