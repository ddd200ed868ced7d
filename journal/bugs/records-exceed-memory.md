# A day of delivery records took 200 to 680 MB

**Found by** a model-run tester, with 240,000 records and `--on-demand-memory`.

**Cause.** The ledger kept each record as a structure of about 370 bytes, with three index nodes. The allocator also kept the vectors through which a backlog passed.

**Fix.** A subscription's finished records stay in their wire encoding, in B-trees by client and by change. A gateway returns the memory of a backlog that it has spooled.

| Resident MB, one run | Ingest | Gateway of another region | Gateway of the records' region | Archives |
|---|---|---|---|---|
| Encoded records | 31 | 76 | 139 | 158, 159 |
| And the backlog returned | 31 | 76 | 100 | 166, 159 |

**Test.** `AFinishedRecordTakesUnder250Bytes`.

**Cost.** Each read of such a record decodes it.

**Still open.** `delivery_records_exceed_documented_memory.py` allows 100 MB. An archive loads and compares whole files, and sets the allocator to keep 256 MB for replays. `malloc_trim` after the load and the copy gained nothing there.
`report` holds its whole period.
