# A step back of RIST timestamps reordered a consecutive stream

**Found by** the independent connector test (model-run).

**Symptom.** ffmpeg's timestamps of B-frames at 1 frame/s, or one wrong timestamp, made a RIST input reorder and discard packets. A loss next to such a step was not counted.

**Cause.** A step back of over 1 s started a run although the sequence numbers continued. Each run's context of librist releases by its own clock, and has its own count.

**Fix.** That rule is removed: a run continues while its sequence numbers do.

**Test.** `RistRunTrackerTest.AStepBackOfTheTimestampsAloneStartsNoRun`.

**A lasting step back** of more than `buffer` still cost about one `buffer`, because librist takes the packets for late ones and resets the flow. The removed rule was an attempt
to fix that. The first packet does not show whether a step lasts.

`RistTimestampMapper` needs no such decision. After a run's first step, librist gets timestamps that advance by the sender's step, but never backwards and never by more than the
time that has passed. The proxies XOR the difference into the datagram, which works under AES-CTR without encrypting again. Adding each step back to an offset was rejected on paper:
with B-frames the offset grows without bound, and librist drops what it has held for twice its buffer.
Tests: `RistTest.AnInputLosesNothingAtAStepBackOfTheTimestampsAlone`, `RistTimestampMapperTest.*`.
