# After a killed import, a dry run deleted profiles and their records

**Found by** a model-run tester.

**How it showed.** `--dry-run` deleted up to all profiles of a killed import. One that had been sent kept its rights, and `grants` no longer listed
it.

**Cause.** Recovery rolled back files that had already had their names, and ran in a dry run too.

**Fix.** A batch writes all files under temporary names, records its entries as the commit point, stores them, and only then renames: records first.
Recovery completes a committed batch, and removes only temporary files of any other. A dry run only warns.

**Tests.** `FileBatchTest`, `test_a_dry_run_and_the_next_import_keep_the_profiles_of_a_killed_import` and `test_rights_model.py`.

**Cost.** One more temporary file.
