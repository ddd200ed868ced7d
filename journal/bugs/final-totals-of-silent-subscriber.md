# Final totals changed when a silent subscriber returned

**Found by** a model-run tester.

**How it showed.** A subscriber froze, and its holder started another. `gap_seconds` of a final report rose from 5.4 to 14.7 when the first one resumed.

**Cause.** An abandoned record counted as final, although the subscriber's account replaces it.

**Fix.** [One rule for finality](../final-totals.md).

**Test.** `AReplacedSubscriberKeepsTheTotalsProvisionalUntilItReturns`.

**Cost.** A holder's totals are provisional for 24 hours after one of its subscribers was killed.
