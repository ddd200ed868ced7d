# Records that no archive has, and totals that stay as billed

Three answers of `report` were wrong with exit status 0. All were found by reading, and reproduced by the tests below.

## Gateways that restart while no archive is in contact

**Problem.** A gateway acknowledges a span after 1.5 s, and the subscriber forgets it. Without an archive, memory was then the only copy.
Afterwards a region that had run alone looked like one that had been down.

| Option | Result |
|---|---|
| Fail every period in which a region's activity is interrupted | Right, and useless: each planned stop would fail its month for good |
| Acknowledge only what an archive has | A subscriber that exits meanwhile has the only copy, and may never run again |
| Spool on every gateway at all times | Closes the first 5 s too, at four syncs a second, and makes a writable directory a condition of health |
| Spool while no archive is in contact (chosen) | No cost in normal operation, and nothing is lost |
| Witnesses (chosen as well) | Edges and ingests remember when the leader recorded without an archive. That covers a replaced or read-only disk |
| Holes in a subscription's indexes (chosen as well) | Cover the first 5 s. Only at an interruption of the activity, or one modified client could fail every report |

A witness's account is stored as evidence and compared with the activity when it is read, so a spool that turns up later clears the loss.

**Wrong guess.** Keeping restored records from expiring at their own gateway did not suffice: a spool of 48 hours was evicted by the next gateway on its route.
An empty record of the present now precedes them, because ledgers expire in the order of their changes.

**Tests.** `RecordCompletenessTest`, `test_gateways_that_restart_while_no_archive_runs_lose_no_record_silently`.

## Damage exactly where the other archive was down

Nothing readable showed that the damaged bytes had held records which the other copy lacks. Each file's activity records are now repeated in a second file. A copy
is intact only if it covers them, and an archive that copies a damaged file fetches them too. A count of records was rejected: two archives' counts differ by their
versions, and say nothing of a union. **Test:** `DamagedTailTest`.

## The share of a running span

A period that cuts a span gets its share by time, which changed by up to 0.016% while the span grew. That was listed as unknowable, and is not: the span only has to end.

| Option | Result |
|---|---|
| End spans at each quarter of an hour | Free, but only for such periods, and the subscriber does not have the gateways' clock |
| Store the totals of each second | About 3.6 kB in each record, which no longer fits a datagram |
| End them at every report | A script that polls would multiply the records by up to 900 |
| End them for a report with `--to`, at a limited rate (chosen) | One more record for each subscription and new `--to`; at most three times the usual number |

A gap that still runs stays `provisional`, because its packets are counted at its end. **Test:** `test_the_totals_of_a_past_period_are_final_while_its_subscription_runs`.
