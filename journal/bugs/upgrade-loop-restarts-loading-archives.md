# The guide's upgrade loop restarted an archive while the others loaded their indexes

**Found by** a model-run tester.

**Symptom.** With 20 s to load each index, all archives were out of service together. A time shift had a gap of 12 s, and saving lagged.

**Cause.** `wait_until_running` accepted any output of `status`, and an archive answers while it loads.

**Fix.** The function also waits while the status says so. The archive goes on answering, because that status is how an operator learns why it serves nothing.

**Test.** `test_the_guide_waits_until_an_archive_has_loaded_its_index`.

**Cost.** An upgrade takes as long as the loading.
