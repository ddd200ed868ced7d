# A standby with earlier input released its lead in one burst

**Found by** the independent test of the publisher fixes (model-run). With a lead of 2 s at 21 Mbit/s, 158 packets were missed as `host_late`.
Such a standby also replaced a healthy publisher at the end of the encoder's pause.

**Cause.** No slot may precede the cut, so the whole lead got the cut's timestamp. The timeout for lost input ignored the lead, and a lead
above the history's 1.5 delays counted as another stream.

**Fix.** An `InputPacer` delays the input by the lead, and reduces that delay gradually. The standby measures its lead from the fingerprints
of the last 30 s, and adds it to its history and to that timeout.

At the encoder's start no fingerprint is shared yet. Content at the standby and none at the active publisher is then exactly what a failed
input looks like, so the standby takes over, which loses nothing.

**Test.** `EarlyInputTest`.

**Cost.** After such a takeover the feed runs 15% faster for 7.7 times the lead. The delayed input is [written ahead](waiting-input-lost-at-sigkill.md), and a stop waits for it.
