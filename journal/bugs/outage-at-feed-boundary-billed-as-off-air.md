# An outage at a feed's start or end is billed as off air

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** A 6 s backbone cut as the feed starts, or a cut 4.5 s before its orderly end with a subscriber that exits before the repair, leaves 3.7 to 4.6 s missing with availability 1.

**Cause.** A span without gap packets counted as having missed nothing, although packets are counted neither before the first release nor during
a blackout. Off air was then extended by 5 s for a keyframe, and by the delay plus 3 s before the end. That also hid a silent encoder.

**Fix.** A subscriber that holds an epoch's first packet closes its span at that packet's slot, and reports the wait for a keyframe as `starting`.
A break then extends only by the error of the times, 0.5 s. A venue that is cut off as its feed starts gets its event afterwards, from the
publisher's account of its first packet; that gap would otherwise have been the network's.

Two leads of the same test were bugs too. A lost signal without a gap became `venue` even across a change of epoch, where it proves nothing; such a
span is now the network's while a publisher was on air. And a break of a few seconds ended a cut-off subscription; one of up to 4 s no longer does.

**Test.** `FaultScheduleTest` runs a release buffer and a reporter under a random fault at each position of a match, and compares the report with the
packets that were published and not released. Also `ASilentEncoderBeforeTheEndIsNotOffAir`, `AnEpochThatTheSubscriberNeverHeardOfIsTheNetworks`,
`DoesNotBlameTheVenueForALostSignalBetweenEpochs` and `ACutOffSubscriberStaysAffectedThroughARestartOfThePublisher`.

**Cost.** Gateways' clocks that differ by more than 0.5 s now cause a gap of that difference at a feed's start or end. An encoder that stops more than
a second before its publisher is a `venue` gap.

An outage below 0.5 s is in [bug-short-outage-at-feed-end.md](short-outage-at-feed-end.md).

**Not fixed.** A break of over 4 s ends a cut-off subscription until it returns; its own account then corrects the report. No fix is possible: a subscriber
that is cut off and one whose host is dead send the same, which is nothing. `ACutOffSubscriberStaysAffectedThroughABreak`, an expected failure, gives the
gateways the same messages as `ASubscriberThatDiedInOneMatchIsNotAffectedInTheNext`. Any rule that shows the first as affected bills the second a false gap.

**Later.** That time is now an unknown period, with a warning in the status: `ACutOffSubscriberIsUnknownAfterABreak`.
