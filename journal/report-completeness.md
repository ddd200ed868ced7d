# When `report` exits with 0

**Problem.** With one of two regions killed, `report` listed about 830 of a subscriber's 1,716 packets and exited with 0 (model-run). The status came from four rules about
medians of regions, backups and how the archive had stopped, and each fix had added one. A region also counted as current for 10 s after its death.

Reading the code showed a case that needs no fault. On an archive's host the other regions' gateways do not answer, and the archive gets running totals only once a minute
from 1,200 subscriptions on. A report of the last ten minutes lacked up to a tenth, and called itself complete.

**Rule.** The status is 0 only if every region's records, and every running subscription's totals, reach the end of the period.

| Option for a period that ends now | Result |
|---|---|
| Tolerate 10 s, as before | Status 0 directly after a region's death, and with totals that are a minute old |
| End the default period at `complete_until` | Always complete, but "we saw a glitch" would miss the last minute, and a dead region would only shorten the period |
| Publish totals every 2 s | 30 times the backbone traffic of the records, at all times |
| Ask for a checkpoint, and wait (chosen) | A report takes 1 to 3 s longer, and 10 s after a region's death. One extra copy of the open records per report |

The request is a time in `ChangeRequest`, and each node passes on the latest that it has heard. It therefore takes every route that records take, through a third region too.

**Lost records.** A first idea was to find them only by holes in the indexes of a region's activity. A period in the middle of a long hole has no such record to read,
so gateways also write `records_lost` when they evict a record that is newer than their last contact with an archive. The holes still serve for files of earlier releases.

**Changed on purpose.** A stopped network and a backup now give status 1 without `--to`. They cannot be told from a network that runs on behind a cut.

**Tests.** `RecordCompletenessTest`, `test_a_report_fails_at_once_after_one_region_has_died`, `test_a_report_from_one_archive_has_the_running_totals_of_another_region`.
