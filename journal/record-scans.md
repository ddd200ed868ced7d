# A gateway's scans of its delivery records

**Problem.** With 15,000 subscriptions, walks of maps were a third of a gateway's control thread.

**Method.** One leader's `RecordKeeper` in virtual time, with 300 edges, 5,000 subscriptions of its own, 10,000 of other regions and 1,200 open events. The figures are its thread's CPU time in ms per second. The four
builds ran alternately three times on a busy guest. Each row adds one change to the row above.

| Change | Receiving reports | Reviews |
|---|---|---|
| None | 29.9 / 29.9 / 30.0 | 22.5 / 22.3 / 21.5 |
| The ledger indexes current events by kind and subject. `has_event` had walked all of them twice for each batch | 3.7 / 3.7 / 3.6 | 22.2 / 21.9 / 21.3 |
| It lists the subscriptions with a failed link. `find_impaired_edges` had walked those of all regions | 3.3 / 3.1 / 3.8 | 9.6 / 9.1 / 11.3 |
| `RecordQuota` expires once per timeout, and not at each review | 2.8 / 2.6 / 2.9 | 4.9 / 3.5 / 5.0 |

The second row includes the [encoding of finished records](bugs/records-exceed-memory.md), of which this load has none. The third change matters only in the 40 s after a surge, as here.

A report takes 0.9, 0.6 and 0.6 µs with 1,500, 15,000 and 45,000 subscriptions, where it took 18.9, 6.0 and 2.5. Reviews take 2.3, 4.9 and 7.0 ms, where they took 5.8, 22 and 57.

**What is left.** `SubscriptionRecorder::review` still scans one flat table of its own region's subscriptions, which is 8% of the profile at 45,000. A queue of deadlines would move that cost into each report.
Silent subscriptions are grouped anew at each review, and a status request visits every current record.
