# When totals are final

**Problem.** `provisional` meant that the period overlaps the last record of a running or silent subscription. Model-run testers found three other ways in which totals
changed, and one in which they were provisional although nothing could change. The flag described a record's status, and not what can still be written.

**Rule.** `find_final_time` returns, for one subscription, the earliest time that any later record can affect. A row is provisional if that precedes the period's end for
any of its subscriptions, also one without time in the period, or if the report is incomplete.

| What can still arrive | Totals can change from |
|---|---|
| A later version of the last span, also after a gateway has abandoned it | That span's start |
| The count of a blackout's packets | The first gap since the last release or count in which packets may have been published |
| Spans that are missing between two records | The record before them |
| The account of a publisher that is lost | The first interval that its loss explains |
| The event that explains a gap of the last 3 s | That gap's start |
| The start of a match whose publisher reaches no node | The end of the time off air that its venue's leader has [made final](bugs/unheard-match-changes-final-totals.md) |

The wait for a feed that is off air is split on request, like a span of delivery. An open span's date differs between gateways, so its share could not be called final.
A gap is still not split, because its cause is looked up from its start, and a request for a report must not change a cause.

**A subscriber that never returns** looks like one that has not returned yet.

| Option | Result |
|---|---|
| Provisional for ever | One SIGKILL blocks a holder's bill |
| Reject an account after an hour | A cut of two hours is billed as one, and the stored report of the next morning's run corrects nothing |
| Provisional for 24 hours (chosen) | A bill waits for a day after a kill. A later return still changes it, which is a known issue |

**The exit status** still says whether the records are complete. Status 1 implies `provisional`, but not the reverse: a report of a running network without `--to` is
always provisional, and programs that follow the manual of 0.3.0 expect status 0 from it.

**Tests.** `FinalTotalsTest`, `test_the_totals_of_a_past_period_are_final_while_its_subscription_runs`.
