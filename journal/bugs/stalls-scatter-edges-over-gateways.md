# Stalls and outages scattered the edges over the gateways

**Found by** the runs on 255 and 256 machines (K-57), and traced in their `/status` samples and in the simulator (model-run).

**How it showed.** On the machines, the edges of a region took a feed from 1.04 gateways before the faults and from 1.6 after a region's
cut. Copies between sibling gateways rose from about 25 to 176, and were still there 10 s later.

**Invariant.** While the first gateway of a feed is healthy as the promises define it, the region's relays use it. Only the order of
preference makes relays agree, so whatever overrides that order scatters them.

| Cause | Fix |
|---|---|
| A gateway reports `kOverloaded` for 0.5 s after any stall or pause, and one such message held it down for 15 s. On hosts with steal, nearly all gateways were held down | Between relays, only an overload of 1 s counts. It has a `FlapDamper`: 2 s at first, and up to 32 s if it recurs |
| Each silence of 250 ms counted as a failure, although a healthy path may have 500 ms. Recurring stalls doubled the hold-down, and made the link suspect | `InterruptionBudget`. Silence within it is not damped |
| Each stall moved all feeds of the gateway | After a stall on any link, a relay waits for 1.25 times its length on all, within each link's budget, for 12 delays. A link with a late feed does not |
| After an outage, each late edge hedged at up to three siblings, which all copied from the edge's own source | No hedge at a node whose chain contains the source, unless the link to the source has a penalty |

Two regions of five gateways and six edges, and ten feeds. Every gateway stalls for 350 ms in each 5 s, one per region pauses for 3 s,
and all paths are cut for 1.7 s at 19 s. Means of the samples from 21 to 36 s, seeds 1 and 2; none missed any of 174,335 packets.

| | Gateways' copies (20 at first) | Edges' copies (34 at first) | Backbone overhead |
|---|---|---|---|
| Before | 39.2 | 46.9 | 4.94 |
| The first three fixes, with the stall measured per link | 33.1 | 35.2 | 3.87 |
| All, but late feeds wait too | 28.9 | 35.0 | 3.51 |
| Feeds under three quarters of the delay do not wait | 31.4 | 39.2 | 3.90 |
| **All:** feeds under three fifths do not wait | 31.3 | 35.1 | 3.65 |

The version in which late feeds wait was a regression. In `narrow-paths` 4, a cut of 0.4 s counted as a stall, and a gateway with 768 ms left
then waited 467 ms for a dead sibling. 4 of 12 further seeds failed, against 0 before and 0 now.

**Tests.** `UpstreamStallTest.*`, `AnEdgeDoesNotHedgeAtAGatewayThatCopiesFromItsSource` and `CopiesMergeAfterAnOutageAlthoughTheGatewaysKeepStalling`.

**Cost.** For 12 delays after a stall, a relay notices a crash of an upstream after up to a fifth of the delay in place of a tenth. Relays
return to an overloaded gateway after 2 s the first time. This has not run on separate machines.

**Still open.** Two stalls within one delay exceed the budget, and move the feeds for some seconds. `RecurringStallsOfGatewaysAddFewCopies`
still expects its failure, with up to 47 copies for 38 feeds. K-108 was not examined.
