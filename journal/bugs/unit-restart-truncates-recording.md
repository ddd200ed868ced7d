# The unit's restart of `subscribe` truncated its recording

**Found by** the independent clients test (model-run).

**Cause.** Each run replaces its output file at the first packet, and systemd starts a new run after a crash, a failed output or a
reboot.

**Fix.** The unit passes `--append`. A run from the command line still replaces the file.

**Test.** `test_a_restart_with_the_options_of_the_unit_keeps_the_recording`.

**Cost.** Under the unit, a file grows until the operator removes it.
