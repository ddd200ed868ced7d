# Open: two lossy recordings without links can be merged wrongly

**Found by** fresh seeds of `ReplayModelTest`: 2 of about 7,500. Both have recordings of a release without links, 2% loss in both inputs, and one input that arrives in batches of 0.5 s.

| `REPLAY_MODEL_FIRST_SEED` | Symptom |
|---|---|
| 51250 | Without RTP numbers, two adjacent payloads are swapped. Release 0.3.0 does the same |
| 71048 | With RTP numbers, a saved payload is only named as an alternate, with status 4. Release 0.3.0 passes this seed |

**Cause.** Not traced. The seeds depend on the simulation's timing, so no test pins them.
