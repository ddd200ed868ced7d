# Final totals changed with later versions of records

**Found by** `feedrelay-lab sweep --billing`, as `changed_totals`. The last one was a lead from reading. All tests are in `FinalTotalsTest`.

| Change | Cause | Fix | Test |
|---|---|---|---|
| A few packets and up to 30 ms, even 16 s after the subscriber's end | Each gateway dated a subscription by its own first report, and the earlier date of a span prevails. A restarted gateway dated the spans that were still repeated anew | Spans are dated from the ledger's finished spans. A gateway that has just started holds reports with finished spans until it has copied its peers, for 3 s at most | `ARestartedGatewayKeepsTheDatesOfFinishedSpans` |
| `gap_packets` from 67 to 255 | A blackout's packets are reported in steps, and are divided among its spans. The first step made the earlier spans final | The last record never counts as complete, and neither does one without a release: each epoch of a blackout has its own count | `ABlackoutIsProvisionalWhileItsCountOfPacketsGrows`, `ABlackoutIsProvisionalAfterThePacketsOfItsFirstEpochAreCounted` |
| `gap_packets` from 80 to 24, and a `last_mile` gap vanished | The end of a venue's outage was replicated at once, and the air segment that covers it only at its next checkpoint, up to 60 s later. Until then other nodes saw no published packets | A segment is published while it ends before the feed's last failure | `OtherRegionsLearnAtOnceWhatAnUnreachableVenueHasPublished` |
| `gap_packets` from 0 to 2 | `publisher_lost` ended because `venue_unreachable` began, and the publisher had yet to give its account | Finality follows such events to the last one | `ALostPublisherKeepsItsGapProvisionalWhenItsIngestFailsToo` |
| `gap_packets` from 51 to 50 | The checkpoint of a growing air segment divided a gap into two intervals, and each share was rounded | They are one interval if their cause is equal | `TheCheckpointOfAnAirSegmentChangesNoShareOfAGap` |
| Replicas could keep `last_mile` and `network` for one span | `supersedes` prefers `network`, but `hash_version` omits the state, so a restarted peer's digest matched | The version with `network` is 1 ns longer. A new hash would make every period differ from a 0.3.0 peer's | `ASpanThatAnEdgesShortageExplainsLaterIsAnotherVersion` |

A model-run tester found the first row too, with a gateway that was cut off from its peers: 320 and then 323 packets. That script now has 325 twice.

**Still open.** A gateway that has copied no finished span of a subscription keeps its own date. And an edge that returns can forward a final report before it repeats its shortage, so the report's repetition turns `unknown` into `network`
(1 of 180 seeds; `AnEdgesLateAccountOfItsShortageChangesNoFinalTotals` is expected to fail).

**Cost.** After a gateway's start, the finished spans of subscriptions that it does not know appear up to 3 s later.
