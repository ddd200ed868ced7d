# A failed `grant` silenced the expiry check

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** A renewal failed on a full disk, and `grants --expiring-days` no longer listed the expiring grant.

**Cause.** The record is written before the profile, and stayed when the profile could not be written. `init` did the same with node keys.

**Fix.** `save_recorded_key` removes the record if no key file has come into being.

**Test.** `test_a_grant_whose_profile_cannot_be_written_leaves_no_record`.

**Cost.** None.
