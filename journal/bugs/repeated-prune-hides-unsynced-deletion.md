# Repeating a failed `prune` succeeded although one archive had not recorded the deletion

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** One of two archives could not write its manifest. The first `prune` failed and asked for a repetition, which printed "nothing is
older" and exited with 0. After that archive's restart and the loss of the other disk, replay returned all 1,000 pruned packets.

**Cause.** Listings reflect deletions that are only in memory, and `prune` ended after an empty listing.

**Fix.** A listing says which deletion orders are synced. `prune` repeats the deletion of every feed that has an order on fewer than two disks.

**Test.** `Deleting.NamesTheFeedOfADeletionThatOneArchiveHasOnlyInMemory`.
