# An archive that restarts while its gateway is down reports as complete (open)

**Found by** the independent check of the fixes (model-run). It is the remainder of [an earlier fix](bug-archive-lacks-records-of-its-outage.md).

**How it shows.** `report` reaches only that archive. It exits with 1 before the restart. After it, it exits with 0 and shows an availability of 1 instead of 0.71.

**Cause.** `FileCopier::is_serving_backup` exempts an archive that has reached no gateway since its start. The archive cannot tell a
stopped network from one that runs behind a failed gateway. The same condition fails the report of a same-day backup from its second start, because the first writes `pending-copies`.

**Attempt.** Without `was_current_at_start_`, the restarted archive is incomplete. But so is one that is started alone after all nodes have stopped, which fails
`test_the_report_has_every_byte_after_all_nodes_have_restarted`. A fix needs the operator to say that the archive serves a backup.

**Workaround.** Run `report` on a host that reaches the other archives too, and read its warnings.

**Test.** `test_an_archive_that_restarts_while_its_gateway_is_down_fails_the_report` is expected to fail.
