# Merging a looped clip across a takeover took quadratic time

**Found by** a review of CI's test durations (model-run): two cases of `ALateTakeoverKeepsEveryPassOfALoop` took 390 s each under the `asan` preset.

**How it showed.** A replay's merge of 30 s of a loop, at 1,000 packets a second and with a period of 6.1 s, took 17.6 s in a release build on a busy host. Most other periods took 0.2 s.

**Cause.** With such a period, only the middle of a 10 s window is unique. Each of its positions was a candidate, and each candidate's proof searched thousands of recurring payloads again for the next unique one.

**Fix.** One search tests each position once (`MergeWindow::UniqueIndex`). The results are the same, and that merge takes 0.2 s.

**Test.** `MergeCost.DoesNotDependOnThePeriodOfALoop`.

**Cost.** None.
