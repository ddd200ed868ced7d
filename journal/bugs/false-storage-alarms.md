# False `damage_found` and `write_failed`

**Found by** the independent storage test (model-run).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `damage_found` after a deletion and a restart | The scan counted the punched extent as damage | A gap with zeroed sectors and no two other sectors in a row is a freed block | `SegmentLog.TellsFreedBlocksFromZeroedSectorsAfterARestart` |
| `write_failed` on a disk that has been emptied | Only the next packet's write cleared it | An idle log writes a probe file of the failed size every second | `SegmentLog.ClearsAWriteErrorWithoutFurtherPacketsOnceTheDiskHasRoom` |

**Cost.** Damage that zeroes a whole block of an unindexed segment raises no alarm. Peers still replace the block.
