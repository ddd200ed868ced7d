# A cut of only the reports stopped the media

**Found by** simulations of one-way cuts beside 0.2.0 (model-run).

**Symptom.** With the direction from the subscribers to the edges, or from the gateways to the ingests, cut for 1.5 delays, 12 of 12 runs missed 60 to 964 packets. 0.2.0 missed none.

**Cause.** [Two](backlog-overflows-last-mile.md) [fixes](ingest-pulls-for-lost-gateway.md) took an overdue report for proof that the peer had moved.

**Fix.** Silence alone stops no running stream. An edge also needs the coordinator's demotion of the claim, or an interruption of the stream. An ingest needs the
publisher's report of a narrow uplink. The regressions of both fixes fail as rarely as before: 1 of 160 seeds.

**Tests.** The regression `only-reports-are-cut`, and `ShortSlackEdgeTest.ARunningStreamContinuesWithoutReportsUntilTheClaimHasMoved`.
