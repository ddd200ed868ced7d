# Deleting a day's record files lowered the next day's totals

**Found by** a model-run tester.

**How it showed.** A match crossed midnight. Without the first day's files, the second day had 0 of 951 packets, with status 0.

**Cause.** A record was stored only under the day of its start.

**Fix.** It is also stored under the day of its end.

**Test.** `DeletingADayKeepsTheRecordsThatEndOnTheNextOne`.

**Cost.** One more record for each subscription that runs at midnight. Files that 0.3.0 wrote keep the dependency, and a report of a deleted day still exits with 0.
