# Delivery records were lost while every archive's disk was full

**Found by** a model-run tester.

**How it showed.** After two minutes of full disks and an orderly restart, a final report had 677 of 4,594 packets, five false gaps and status 0.

**Cause.** Gateways took a reachable archive for one that stores the records, and removed their spools.

**Fix.** An archive's `ChangeRequest` says that its writes fail. Its leader records that as a `path_down` of its record storage, and no region counts it as a contact meanwhile. A new kind of event would be an invalid record to 0.3.0.

**Test.** `ArchivesThatCannotWriteLeaveTheRecordsInTheSpools`.

**Cost.** One appended field. Gateways of 0.3.0 ignore it.
