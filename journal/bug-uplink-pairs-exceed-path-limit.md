# Saving stalls if the only healthy pairs of uplink and address have no path (open)

**Found by** sweep seed 5001003 (model-run).

**Symptom.** One backbone path loses 90%, and one of two uplinks is cut. Saving stalls until a fault ends, here for 6 s.

**Cause.** Two uplinks and an archive's four addresses make eight pairs, and a connection has `kMaxPaths` = 4 paths. `make_dial_options` pairs uplink 0 with addresses 0 and 2, which both cross the lossy path. Every redial uses the same pairs.

| Variant of the scenario | Seeds that fail, of 18 from 1000000 |
|---|---|
| Unchanged | 14 |
| Without the ingest's faults | 16 |
| That, with one ingest, which gives each archive two addresses | 0 |
| The other path is lossy | 0 |

**Tried.** Rotating the addresses among the paths at each redial left 1 of 18 seeds late. It was not kept: where each uplink reaches only its own network's addresses, a rotation would leave no working path, and an ordinary redial would wait for a handshake timeout of 3 s.

**Not fixed.** A fix needs more paths per connection, or a handshake on all pairs. Until then, keep uplinks times addresses at four or less.

**Test.** `scenarios.expected_failures/saving-late-beside-lossy-path`.
