# An emptied archive never regained its region's records

**Found by** the independent records test (model-run). After a restart of the whole network, a region lacked its own history for good.

**Cause.** A gateway stopped asking other regions for its own region's records after its first synchronization, even with an empty ledger.

**Fix.** It leaves out only the records that end after its own start.

**Test.** `RecordRetentionTest.ARegionRegainsItsOwnRecordsFromAnArchiveThatStartsLate`.

**Cost.** None.
