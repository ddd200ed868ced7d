# Full bonded uplinks made a gateway change the ingest

**Found by** `slow-uplinks-with-short-delay` (K-82, model-run).

**Cause.** A keyframe on full uplinks makes the ingest's link fail for a moment. The other ingest's train passes, because it measures the
bottleneck's rate and not what is left of it. So the gateway moved, and the new link overloaded each uplink in turn to measure it.

**Invariant.** No node moves for a fault that both links share.

**Fix.** An idle ingest offers a failing chain for one delay after its own link has shown a queue while the publisher reports narrow uplinks.
A choked ingest causes no queue on the other's link. Test: `AnIdleIngestBehindFullUplinksOffersNoBetterChain`.

| Variant | That scenario, 16 seeds: failed, and missed of 263,782 | With a delay of 2.5 s and a choked ingest, 8 seeds |
|---|---|---|
| Before | 13; 24,590 | 3; 7,274 |
| **The fix** | 8; 2,035 | 2; 2,974 |
| The queue counts only for two failure timeouts | 15; 37,791 | |
| No move until the feed is late | 10; 39,083 | |
| Narrow uplinks alone, without a queue | 5; 524 | 6; 32,819 |

**Cost.** If an ingest is choked while the uplinks are full, the gateway can leave it up to one delay later.

**Still open.** Five seeds miss packets without any move, so the scenario stays an expected failure.
