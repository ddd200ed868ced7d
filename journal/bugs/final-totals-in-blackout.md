# Final totals changed at the end of a blackout

**Found by** a model-run tester.

**How it showed.** `gap_packets` of a final report rose from 0 to 437, if the gap's cause had changed after `--to`.

**Cause.** Only the last record counted as open, but a blackout's packets are spread over all its records.

**Fix.** [One rule for finality](../final-totals.md).

**Test.** `AClosedSpanOfABlackoutIsProvisionalUntilTheBlackoutEnds`.

**Cost.** None.
