# One recording whose directory is gone keeps a site from restarting

**Found by** a tester of the clients (model-run). **Open**, and no fix was tried.

**Symptom.** Status 2, which systemd does not restart, and no packet at the other outputs. A reload tolerates the same file.

**Cause.** `OutputOpener::open_outputs` tolerates an error only for an output that has failed in this process. A new process cannot
tell such an output from a mistyped one, for which status 2 is right, without state from the previous run.

**Test.** `open_bugs/failed_recording_blocks_site_restart.py`, an expected failure.
