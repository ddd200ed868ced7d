# Replay was complete without a dropout of the successor's input

**Found by** the independent core test (model-run).

**Symptom.** The active publisher was cut off, and its standby's input dropped for 2 s. Replay exited with 0, and returned 126 more packets once the spool was saved.

**Cause.** Only a [late first packet](replay-complete-before-late-takeover.md) counted as an interruption. Air time includes silence, so a listing shows no later one.

**Fix.** Replay checks the successor's timestamps as it reads them. A pause of over 0.5 s is a doubt while the replaced epoch may have unsaved packets of that time.

**Test.** `ReplayCompleteness.APauseOfTheSuccessorMayStillBeInTheReplacedSpool`.

**Cost.** While the replaced host is down, a pause of the encoder in its successor's epoch is `incomplete` too.

**Limit.** A shorter dropout looks like the ordinary spacing of packets. Doubting it would make every replay after a takeover `incomplete` while that host is down.
Only the absent spool tells it from a pause of the encoder. `AShortDropoutOfTheSuccessorMayStillBeInTheReplacedSpool` is expected to fail.

**Since [the chain](../replay-chain.md) replaced the merger.** A dropout of under 0.5 s remains undecidable, and the last event lists the epoch in `open_epochs`. `ReplayCompleteness.AShortDropoutOfTheSuccessorLeavesTheReplacedEpochListedAsOpen`.
