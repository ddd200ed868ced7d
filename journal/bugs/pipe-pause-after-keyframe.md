# A 150 ms pause of a pipe after a keyframe put the feed 17 s behind

**Found by** the independent clients test (model-run).

**Cause.** Bytes without a closing PCR, after a pause or before a splice, were scheduled at the bitrate of the last PCR interval:
361 kB at 14 kB/s. The next PCR did not correct the estimate.

**Fix.** The estimate is bounded by the count of PES packets, tables and null packets, whose rate does not jump at a keyframe. The
next PCR takes back any excess, so the feed catches up.

**Test.** `VariableRatePacerTest`.

**Cost.** None.
