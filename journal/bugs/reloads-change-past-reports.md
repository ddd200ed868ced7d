# An upgrade, a reload or another region's outage changed past reports

**Found by** the independent test of the operator's procedures (model-run).

| Trigger | Effect | Cause |
|---|---|---|
| An upgrade from 0.2.0 whose publisher stops with the nodes | The last match became off air, with its gaps | A break was continued from its last record, although that had ended |
| Removing a dead region | Its holders' outage vanished | Only an ongoing outage of a configured region explained an open record |
| Adding a node, or replacing a venue's ingests | An event from the gateway's start on, which changed causes | A node that was never heard was dated from that start |
| A region that is cut off, or is being added | Last-mile gaps elsewhere became the network's | One observer that reached nobody proved every region down |
| An event that is open when its region is removed, or is stopped for over a day | It stayed ongoing, and explained every later gap | Only a gateway that has the record closes it |

**Fix.** A break of 0.2.0 is continued only if it is open. No event is dated before its node, region or feed entered the configuration. A region's outages
are computed from the events alone, and a region that was recording must agree. That also fixed a dead region's subscribers counting as on air
if its direct paths had been cut before. An open event that nobody has renewed for ten minutes has ended, unless its region is unreachable.

**Test.** `AMatchThatRelease020RecordedDoesNotBecomeOffAir`, `RemovingADeadRegionDoesNotChangeThePast`, `AddedNodesRegionsAndFeedsHaveNoEventsInThePast`,
`ARegionThatIsCutOffExplainsNoGapInAnother`, `ARegionThatDiesAfterACutOfItsDirectPathsIsAnOutage`, `AnEventThatNobodyClosedExplainsNoLaterGap`.

**Cost.** None.
