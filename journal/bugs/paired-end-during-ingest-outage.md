# During an ingest outage, a feed with a standby ended too early or never

**Found by** the independent check of the fixes (model-run). The first case was caused by [an earlier fix](missed-match-counts-as-off-air.md).

**Symptoms.** Both publishers exited in order, yet the feed stayed `publisher_lost`, and its `venue` gap grew. With a standby that started during the outage,
the main publisher's exit made 13 s of a running match off air.

**Cause.** A publisher guessed from its last replies whether a standby would continue the feed. A standby told the archives nothing.

**Fix.** Every publisher that reaches no ingest offers its input and its end, and waits 0.6 s for that offer. The archive keeps one offer per run. It withholds an end
while another run has continued the feed and not ended it.

**Tests.** `UnairedEndTest`, `OfferedInputsTest`, `test_only_the_last_of_two_publishers_ends_a_feed_through_archives`. Two earlier tests demanded that a publisher with a standby
offers no end. Their replacements demand that the standby's input prevents the end.

**Regressions**, found by the next independent check (model-run):

- A standby that reached no ingest ended the feed of an accepted publisher whose ingest reached no gateway. The archive compared only unaired input. It now also withholds a standby's end
  if another publisher has offered an open epoch since. Test: `AStandbyDoesNotEndTheFeedOfAnAcceptedPublisher`.
- Such a standby offered two matches as one run, so the break between them became a gap. Input after a pause of one delay, and at least 1.5 s, is now a new run.
  Test: `AStandbyOffersTheInputAfterABreakAsANewRun`.

**Limit.** A publisher that reaches no node cannot be told from one that is switched off, so the other one's exit ends the feed.
`AStandbyThatLostTheIngestsFirstOffersItsInput` has that expected failure.
A standby that reaches only the archives and has input after the active publisher's end continues the feed, as a connected one would. If it is then killed, the feed stays `publisher_lost`.

**Later.** Gateways now record standbys too. While one that had input is not heard, the time after the other's end is unknown: `TheTimeAfterTheEndIsUnknownWhileAStandbyWithInputIsLost`. A replaced active publisher that is not heard raises no such doubt, or every takeover would.
That exception was wrong, since it may have input just as well. It now raises the doubt too, which shows only after the feed's end (`…WhileAReplacedPublisherWithInputIsLost`).
