# A file with PCRs over 2 s apart played too fast once its bitrate fell

**Found by** the independent connectors test (model-run). 24 s aired in 7.4 s.

**Cause.** An interval with under a quarter of the earlier bitrate counted as a splice, and a splice keeps the earlier
bitrate.

**Fix.** A long step is a splice only if neither its bytes, nor its count of PES packets and tables, nor the previous step
explains a quarter of it.

**Test.** `FollowsPcrsThatAreSecondsApartWhenTheBitrateFalls`, `TakesALongStepWithAllItsFramesForNoSplice`.

**Cost.** In a file with sparse PCRs, an unflagged splice of up to 10 s forward plays as a pause.
