# A reconnecting client could displace other holders' records

**Found by** the security review (model-run), by reading.

**Cause.** Each connection had its own burst of 1,000 records, and a full ledger dropped the oldest records of anyone.

**Fix.** A connection earns records over time, and all connections of a client share one allowance beyond that. A client with more than an eighth of a full
ledger loses its own oldest records first, however recent they are.

**Test.** `ReconnectingDoesNotRenewAClientsAllowance`, `Ledger.AClientWithMostRecordsDisplacesOnlyItsOwn`,
`ClientsWithManyRecentRecordsDisplaceOnlyTheirOwn`.

**Cost.** A holder that starts more than about 15,000 subscriptions at once has its further records delayed.

**Not fixed.** Such a client still adds 5 records a second to the files, about 30 MB a day. A limit on the total would also refuse true records.
`AClientThatKeepsReconnectingStopsAddingRecords` is an expected failure.

**Later.** The shared allowance is now daily. Beyond 100,000 records a day a connection earns three a minute, and a subscriber with 64 unacknowledged spans reports one gap per minute. Its packet counts stay exact, and its gap time is overstated. That test passes, as do `BeyondItsDailyQuotaAConnectionAddsThreeRecordsAMinute` and `SummarizesItsGapsWhileManySpansAreUnacknowledged`.
