# Replay omitted saved packets where a wrong clock was first corrected

**Found by** the independent check of the venue fixes (model-run).

**Symptom.** With reordered RTP input, replay lacked up to five of 2,250 saved packets, with status 0.

**Cause.** The last packets of the epoch that never aired had the timestamp of the next epoch's first, so replay took them for a refused publisher's.

**Fix.** That next epoch starts at least 1 ns later.

**Test.** `TentativeInputTest.TheEpochAfterTheFirstCorrectionSharesNoTimestampWithThePreviousOne`.

Earlier recordings keep such timestamps. The fix in `bug-replay-omits-packets-at-clock-correction.md` covers them.
