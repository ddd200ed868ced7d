# An archive that started on a full or read-only disk was never restarted

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** The archive exited with 2, which its unit takes for a configuration error. Nothing was saved after the disk worked again.

**Cause.** Every error in opening `--data-dir` counted as bad usage.

**Fix.** A full, read-only or failing disk gives status 1, so the unit tries again every second.

**Test.** `test_an_archive_on_a_full_or_read_only_disk_exits_with_a_status_that_its_unit_restarts`.
