# Saving stalled if the only healthy pairs of uplink and address had no path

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

**Fix.** `ArchiveLink` dials all pairs at once, four to a connection. It keeps the first connection if that opens within 0.5 s of any other, and otherwise one that has opened. None of 60 seeds is late.

**Cost.** With more than four pairs, each dial takes up to four handshakes.

**Limit.** A connection is replaced only after 2 s of silence, so pairs that are merely slow are kept. Connections to ingests and edges still use only four pairs.

**Test.** `regressions/saving-late-beside-lossy-path.toml`.
