# Newcomers overloaded the backbone and the gateways

**Found by** the independent test of admission (model-run).

**How it showed.** Four feeds of 3 Mbit/s crossed two paths of 10. Newcomers requested six further feeds and were all accepted. In the simulator, 58,165 of 153,950 packets were missed.

**Cause.** The budget counted only the edges' uplinks.

**Fix.** `FeedBudget` counts the region's distinct feeds against the configured rates of the ingests, the venue region's gateways and the paths, and its copies on edges against its own gateways.
The coordinator decides, as for the edges' budget, so an edge's report now names the feed of each request. It does so only if a limit is configured that can be reached, so other networks' messages are unchanged.
While the gateways have no room for a further copy, placement uses only the edges that carry the feed.

**Choices.** The paths have no reserve for a failure, because paths that each carry only a part of the feeds are a supported setup. The largest gateway or ingest is a reserve.
The first version had none: at 71% of the sum of three gateways, the uneven assignment of eight feeds overloaded one, and the moves overloaded the others, in all three runs that were traced.
 The request is refused and not queued, because a queued request
keeps all lower priorities waiting, also those for feeds that flow. So whoever retries first gets a share that becomes free.

**Tests.** `FeedBudget.*`, and the scenario `newcomers-exceed-the-paths`, which now misses none of 91,194 packets and admits five feeds.

**Cost.** The promise allows a refusal only for the edges' capacity. It conflicts here with the existing subscribers' delivery, which ranks first. A feed that is off the air holds its share, as on the edges.
With such limits, a gateway scans its ledger up to ten times a second, and a report holds 16 requests in place of 20. The requests at an edge of 0.3.0 are checked only at placement, so a burst through two gateways can exceed the limit.

**Still open.** A region knows neither the other regions' feeds nor those that only its archives record. `expected_failures/regions-exceed-venue-gateways` shows it.
