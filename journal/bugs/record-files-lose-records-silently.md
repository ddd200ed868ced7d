# Three disk faults removed delivery records without an error

**Found by** the independent test of the operator's tools (model-run). Each time, `report` from that archive exited with 0 and wrong totals.

| Trigger | Cause | Fix | Test in `FileCopierTest` |
|---|---|---|---|
| A disk was full over two midnights, and its archive restarted | Its empty files counted as days that need no copy | They do not count | `TheEmptyFilesOfAFullDisk*` |
| A source had read errors while a new disk copied from it | It sent zeros | It logs the error and ends the answer, which is then requested again | `ACopyWaitsWhile*` |
| A sector was zeroed | Damage was skipped like a torn write | It is an error unless the invalid bytes are shorter than their frame. The file is then repaired from all peers | `ADamagedFileIs*` |

**Cost.** A file that is unreadable for good holds up the copies of later ones until an operator removes it. Damage is found only by a read, and that archive's answers
are incomplete until every peer has answered.

The independent check of the fixes (model-run) found three more cases: [a zeroed backup](zeroed-backup-reports-success.md),
[an unreadable file at a peer](unreadable-file-fails-restarted-peer.md) and [a damaged only copy](damaged-only-copy-counts-as-complete.md).
