# Commands and nodes wrote files that they could not read

**Found by** a model-run tester.

**How it showed.** An import of 104 matches of seven feeds exited with 0 and left `network.toml` and the profile unreadable. Each node dropped all
stored revocations at its next start, and a revoked holder received packets. `amend` joined two lines of a file without a final newline. After a
command as root, the service's user could not read `network.toml`.

**Cause.** No writer parsed its result. Rights of 16 kB took one line of 21 kB, and the reader allowed 16 kB. The cache was read as one document of at
most 16 MB. A replaced file kept its mode and not its owner.

**Fix.** `store_entries` is the only writer of `network.toml`, and parses the result first. So do the writers of profiles, tokens, grant records,
enrollments and the cache. The reader limits the dots in a line, which is what makes toml++ recurse, so the long lines of 0.3.0 open. Long rights are
written over several lines, which 0.3.0 reads. The cache is read table by table without a size limit, and is not replaced while it cannot be read. A
replacement keeps the owner and group, and fails if it cannot and that would lock a reader out.

**Tests.** `RevocationCacheTest`, `StoreEntriesTest`, `test_the_long_lines_of_release_0_3_0_open` and `test_rights_model.py`.

**Cost.** One more parse of each written file. A node of 0.3.0 that receives such rights still writes a cache that only a newer release reads.
