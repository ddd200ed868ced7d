# A fast restart on a short loop omitted the rest of a pass

**Found by** the independent test of the publisher fixes (model-run).

**Symptom.** With a clip of 0.5 s and a restart within 50 ms, subscribers got 2,100 of 2,184 payloads, and no gap.

**Cause.** The successor looks for its predecessor's last payload within 1 s, and took the one in the next pass for a later copy.

**Fix.** The predecessor reports the period of its loop (`LoopDetector`), and the search ends half of a period after the expected time.

**Test.** `ShortLoopHandoverTest`.

**Limits.** A copy of a loop that is later by over half of its period is also an earlier copy, and counts as that: it airs whole. If both ingests restart too,
nobody knows of the loop.
