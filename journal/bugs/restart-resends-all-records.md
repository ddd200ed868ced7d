# A gateway's restart hid its region for minutes after a day of records

**Found by** a model-run tester.

**How it showed.** With 240,000 records, all leaders were still `unknown` 100 s after one restart.

**Cause.** Every peer copied the restarted gateway's whole ledger again before its current records.

**Fix.** [Digests by period](../record-digests.md).

**Test.** `ReplicatorTest`.

**Cost.** One appended field.
