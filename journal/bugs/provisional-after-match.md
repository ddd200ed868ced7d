# Totals stayed provisional after a match

**Found by** a model-run tester.

**How it showed.** While a subscriber waited for the next match, `report --to` was provisional for up to 15 minutes.

**Cause.** Only spans of delivery were split on request.

**Fix.** So is the wait for a feed that is off air.

**Test.** `TheWaitAfterAMatchIsFinalAndTheNextMatchLeavesItUnchanged`.

**Cost.** One more record for each waiting subscription and split.
