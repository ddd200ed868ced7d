# A join just before a cut between regions can miss its first packets (open)

**Found by** `join-behind-restarted-gateway.toml` with further seeds.

**Symptom.** With 5 of 120 seeds, a subscription that joins 150 ms before the cut misses up to 10 packets or starts late.

**Cause.** In the one traced run, the gateway spent 0.6 s of the joiner's 1.4 s on detecting the cut and testing a detour. Two lossy hops left too little time for repairs.

**Fix.** None. Pulling an unstarted feed from an untested upstream at once failed 6 of the same 120 seeds, and was not kept.

**Test.** `scenarios.expected_failures/join-before-cut`.
