# A successor with its stopping predecessor's `--admin` address exited for good

**Found by** the independent clients test (model-run).

**Symptom.** After SIGTERM, the same command line exited with status 2, and the feed stayed off air.

**Cause.** Only input ports were bound again, and a publisher keeps its admin port until it exits.

**Fix.** `publish` waits for that port in the same way, before it opens its inputs.

**Test.** `test_a_successor_waits_for_the_admin_port`.

**Cost.** A port that stays in use is logged at once, but ends `publish` only after 10 s. No input is received during the wait.
