# A match whose publisher reached no node changed final totals

**Found by** a model-run tester, in the rule for [final totals](../final-totals.md).

**How it showed.** A report called the wait for a match final. The publisher had been running without reaching a node, and when it connected, that time became a `venue` gap.

**Cause.** The reader called time off air final, and the writer could still date a match back over it. Nothing recorded the first decision. No observation can replace that record, because such a publisher looks like none.

| Option | Result |
|---|---|
| Time off air is provisional until the next match, or for a day | No bill after a match while a subscriber waits for the next one |
| Never date a match back | Every late connection hides a venue's outage |
| A closed span keeps its time off air | The same for any outage that a span's end happens to cut, every 15 minutes |
| Time off air is final on request (chosen) | The outage is hidden only where a bill has already covered it |

**Fix.** The request of `report --to` reaches the leader of the venue's region, which writes that time into the feed's open off-air record. An ongoing break is final only up to there. The on-air record of a publisher that is heard later
repeats the time, and the timeline keeps everything before it off air. The leader waits while the ingests or a standby are out of contact, and for 6 s after the ingests' return, which replaces the reader's rule for unreachable ingests.
It waits an hour at most, because a report reads no records further from its period and so cannot see that an older break goes on.

**Tests.** `UnheardMatchTest`, `test_the_wait_of_an_ended_subscription_becomes_final_on_request`.

**Cost.** `report --to` waits for one exchange with the venues' regions, about a second, if a feed is off air. Without `--to`, and while a leader runs 0.3.0, time in an ongoing break is provisional for a day. Two unused fields of the records have a meaning.
