# A takeover after both ingests restart repeats payloads

**Found by** the independent test of the publisher fixes (model-run).

**How it shows.** The publisher dies with both ingests, at a delay of 8 s. About 65 payloads repeat if the standby's input is 0.5 s later.

**Cause.** By reading: the standby clears its checkpoints and takes over without a cut.

**Not fixed.**
