# Records that no archive has, and totals that stay as billed

Three answers of `report` were wrong with exit status 0. All were found by reading, and reproduced by the tests below.

## Gateways that restart while no archive is in contact

**Problem.** A gateway acknowledges a span after 1.5 s, and the subscriber forgets it. Without an archive, memory was then the only copy.
Afterwards a region that had run alone looked like one that had been down.

| Option | Result |
|---|---|
| Fail every period in which a region's activity is interrupted | Right, and useless: each planned stop would fail its month for good |
| Acknowledge only what an archive has | A subscriber that exits meanwhile has the only copy, and may never run again |
| Spool on every gateway at all times | Closes the first 5 s too, at up to four syncs a second. Rejected at first, and chosen in the next section |
| Spool while no archive is in contact (chosen at first) | No cost in normal operation. Loses the 5 s until the timeout |
| Witnesses (chosen as well) | Edges and ingests remember when the leader recorded without an archive. That covers a replaced or read-only disk |
| Holes in a subscription's indexes (chosen as well) | Cover the first 5 s. Only at an interruption of the activity, or one modified client could fail every report |

A witness's account is stored as evidence and compared with the activity when it is read, so a spool that turns up later clears the loss.

**Wrong guess.** Keeping restored records from expiring at their own gateway did not suffice: a spool of 48 hours was evicted by the next gateway on its route.
An empty record of the present now precedes them, because ledgers expire in the order of their changes.

**Tests.** `RecordCompletenessTest`, `test_gateways_that_restart_while_no_archive_runs_lose_no_record_silently`.

## The first seconds, and lost spools

**Problem.** If a whole region crashed within 5 s of losing the archives, or lost its spools, `report` exited with 0 without a subscription of that time. Both
were reproduced on real processes. The broken invariant: an absence of records counted as proof that nothing had happened.

**Design.** The burden of proof is reversed. An archive records each interruption of a region's activity (event 21), and it is incomplete until the region's
leader records that its gateways have retained that time (event 22). Gateways therefore spool at all times. An unwritable spool is a problem of health only while no archive is in contact.

| Rule for event 22 | Result |
|---|---|
| Each gateway of today's configuration has its spool | A gateway that is added while the network is stopped fails that time for good. The activity now has the number of gateways |
| Any spool, and one witness that has run throughout | Wrong: the spool may be of a gateway that was down already, and a witness hears nothing for 7 s |
| The last leader's spool, and all edges, for four minutes (chosen) | A gateway can restart while its peer is out of service. The edges' repeated final reports cover a successor's first seconds |
| A gateway that has run throughout | Wrong if it was isolated, so heartbeats carry the age of its contact (chosen with that) |

**Wrong guesses.** A false `records_lost` began at midnight, which suggested the division of events by day. The cause was that event 21 had the interrupted
region as its own, and gateways do not copy their own region's records from others. Spooling all events was wrong too: a restored `on_air` outlives its expired successor.

**Left.** A gateway that is cut off from its peers and the archives, for less than the timeouts, and then loses its disk, looks like any crash. Failing the report
then would fail it for each crash of one host.

**Tests.** `RecordCompletenessTest`, `RecordSpoolTest`, and the cases with one packet of the test above.

## Spools that end early

**Problem.** A spool from a snapshot, or on a disk that had become read-only, still had its `retention-start`. If the region then recorded without an archive and restarted
with its edges, `report` exited with 0 without those records. The broken invariant: a spool vouched for a time that it had not seen.

**Design.** At its start a gateway records where its spool ends (event 23). The activity has the number of gateways that run. An interruption is retained only if the last
leader's spool, and as many others as were running, reach to within 7 s of its start. A new leader also judges from its own ledger, which may lack what an archive knows. So
event 22 has the start that it assumed, and counts for no interruption that began later.

| Rejected | Why |
|---|---|
| Every spool has to reach the interruption | Gateways that are stopped one after the other would fail the report for good |
| A marker of an orderly stop | Most snapshots are taken after one |
| The spool's end in the heartbeat | A second restart forgets it, and heartbeats are nested in a list, which cannot grow within a protocol version |

**Left.** A spool that ends during the outage, or up to 7 s before it, equals that of a gateway which crashed then. Only the witnesses can contradict it.

**Wrong step.** A record for a new spool too made an archive's first file precede any activity, and a region that died in its first second looked complete.

**Tests.** `SpoolGapTest`, `test_gateways_whose_spools_are_restored_from_a_snapshot_fail_the_report`.

## Damage exactly where the other archive was down

Nothing readable showed that the damaged bytes had held records which the other copy lacks. Each file's activity records are now repeated in a second file. A copy
is intact only if it covers them, and an archive that copies a damaged file fetches them too. A count of records was rejected: two archives' counts differ by their
versions, and say nothing of a union.

A file of an earlier release can be damaged before it has an activity file. A loss marker for each such file would have ended repairs that worked before. The
frames on both sides of the damage show when it was written, so a copy has to cover that time. Damage at either end, or in a part that was sorted by key, extends to midnight.
That is conservative for a network that did not run all day. **Test:** `DamagedTailTest`.

## The share of a running span

A period that cuts a span gets its share by time, which changed by up to 0.016% while the span grew. That was listed as unknowable, and is not: the span only has to end.

| Option | Result |
|---|---|
| End spans at each quarter of an hour | Free, but only for such periods, and the subscriber does not have the gateways' clock |
| Store the totals of each second | About 3.6 kB in each record, which no longer fits a datagram |
| End them at every report | A script that polls would multiply the records by up to 900 |
| End them for a report with `--to`, at a limited rate (chosen) | One more record for each subscription and new `--to`; at most three times the usual number |

A gap that still runs stays `provisional`, because its packets are counted at its end. **Test:** `test_the_totals_of_a_past_period_are_final_while_its_subscription_runs`.
