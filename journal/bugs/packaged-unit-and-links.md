# The publisher's unit rejected `--spool-dir`, and packaged documents had broken links

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** With `--spool-dir` in `OPTIONS`, as in the operator's guide, the unit exited with 2. No link of the installed `CHANGELOG.md` resolved.

**Cause.** The unit passes that option too, and a repetition was an error. The package had the contents of `docs/` beside `CHANGELOG.md`.

**Fix.** The last `--spool-dir` counts. The package has the documents in the repository's layout.

**Tests.** `test_options_override_the_spool_directory_of_the_publishers_unit`, `test_the_links_of_the_installed_documents_resolve`.
