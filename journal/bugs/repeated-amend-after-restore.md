# After a restore, a repeated `amend` grants a withdrawn feed again

**Found by** a tester of the operator's tools (model-run). **Open**, and no fix was tried.

**Symptom.** `network.toml` is restored from a node, so it lacks an amendment that withdrew a feed. An `amend --priority` reaches no
gateway, and is repeated. It exits with 0, and the holder gets the feed again (2 of 2 runs).

**Cause, by reading.** The first run signs all rights from the outdated file. The repetition drops the nodes' amendment as older
than the pending one. The `.pending` file does not record the version from which its amendment was derived.

**Test.** `open_bugs/repeated_amend_after_restore_regrants_feed.py`, an expected failure.
