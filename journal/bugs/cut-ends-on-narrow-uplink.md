# The end of a cut on a narrow uplink can cost packets

**Found by** simulations of one venue uplink with 1.35 to 1.8 times the feed's rate, and cuts of 1 to 4 s (model-run).

**Symptom.** Subscribers miss packets that were stamped around the end of the cut.

**Cause.** The backlog makes the feed late, so a gateway hedges at the second ingest before the publisher has seen its uplink full. Two backlogs then share it.

**Fix.** After an outage of all its links, the publisher reports a narrow uplink for one delay: 13 of 200 cuts of the uplink fail, instead of 39.
An ingest [keeps pulling](report-cut-stops-media.md) through a cut of all venue links: 0 of 60 fail, instead of 8.

**Test.** `NarrowUplinkDetectorTest.*`.

**Cost.** For that delay, the relays next to the venue fail over without hedges.

**A second cause.** The links return one after another, and a gateway can move to the ingest that lacks the backlog. A long queue can make the publisher seem down.
With the fix above, the scenario failed 5 of 60 seeds, instead of 19. By `7e0dc917` it passed all 600 seeds of its search, so it is now
`regressions/cut-ends-on-narrow-uplink.toml`. Which change did that was not measured.

| Tried, and not kept | Result |
|---|---|
| No move to, and no hedge at, an ingest whose link has just recovered | 6 of 120 seeds of that scenario fail |
| No hedge at an ingest that has no offer of the publisher yet | 14 of the 200 cuts fail |
