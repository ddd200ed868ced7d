# The wait for an RTP sender's first packets counted as silence

**Found by** the independent connector test (model-run), in the fix of [the unordered start](rtp-start-not-reordered.md).

**Symptom.** With `max_delay=200000`, an encoder that restarted within 0.45 s caused `input_lost` and a switch to the backup, and a merge missed its first repairs.

**Cause.** `InputHealth` and `RtpMerger` saw a new sender's packets only after `max_delay`.

**Fix.** The wait is at most 30 ms. After a pause of under 500 ms, it ends 500 ms after the previous sender's last packet.

**Test.** `RtpReorderBufferTest.TheStartTimeout*`.

**Cost.** A sender's first packets are reordered only within that shorter wait.
