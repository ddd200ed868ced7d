# Open: archives that are all restored stay healthy

**Found by** a model-run tester.

**Symptom.** After a restore of every archive during a match, the running epoch lacked 259 saved packets. All archives were caught up, and counted none as missing. A replay reported the gap.

**Cause.** An archive counts only the packets that some archive is known to have held, and the restore has removed that knowledge too.

**Considered, and not built.** Counting what the publisher's offers no longer list as unsaved. Those include the packets that a full or damaged spool has given up, and those from before the grant.
Each such loss would make all archives unhealthy until an operator deletes the range. Telling them apart needs a further field in the offers and the manifest.

**Test.** `CatchUp.ArchivesThatAreAllRestoredCountTheSavedPacketsThatTheyLack` is expected to fail.
