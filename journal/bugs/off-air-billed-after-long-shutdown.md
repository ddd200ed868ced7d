# The wait after a match became a gap after a shutdown of a day

**Found by** a model-run tester.

**How it showed.** A report over both days had a `network` gap of 14.4 s that the final report of the first day did not have.

**Cause.** No gateway continues an open event after 24 hours, and it then ended at its last checkpoint, up to 60 s before its region stopped.

**Fix.** It lasts for as long as its region was recording after that checkpoint.

**Test.** `AnOpenEventLastsUntilItsRegionStopsRecording`.

**Cost.** Reports that span such a shutdown in stored records lose their false gaps too.
