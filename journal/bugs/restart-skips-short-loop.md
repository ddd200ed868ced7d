# A fast restart on a short loop omitted the rest of a pass

**Found by** the independent test of the publisher fixes (model-run).

**Symptom.** With a clip of 0.5 s and a restart within 50 ms, subscribers got 2,100 of 2,184 payloads, and no gap.

**Cause.** The successor looks for its predecessor's last payload within 1 s, and took the one in the next pass for a later copy.

**Fix.** The predecessor reports the period of its loop (`LoopDetector`), and the search ends half of a period after the expected time.

**Test.** `ShortLoopHandoverTest`.

**A regression.** The independent check of the handover fixes (model-run) found 31 repeated payloads with a loop of 0.33 s and a copy that was 0.2 s later.
The search now ends early only if the successor's input began no more than 20 ms before the predecessor's end. `OverlappingLoopTest` shows it.

**Limits.** See [bug-looped-inputs-differ-by-half-a-period.md](looped-inputs-differ-by-half-a-period.md). If both ingests restart too,
nobody knows of the loop.
