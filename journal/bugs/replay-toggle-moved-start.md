# Withdrawing and restoring replay moved a start of 0 to now

**Found by** a model-run tester.

**How it showed.** After `amend --no-replay` and `--replay`, a grant with `--not-before 0` replayed none of 300 recorded packets.

**Cause.** A live-only window with the start 0 could not be told from one without a start.

**Fix.** `set_window_start` marks such a window with `is_start_implicit`, which has no other effect at 0, so the format stays.

**Tests.** `AStartOfZeroOutlastsAWithdrawalOfReplay` and `test_a_live_only_grant_keeps_its_start_of_zero`.

**Cost.** None. A live-only window that 0.3.0 stored has no mark, and `--replay` still starts it now.
