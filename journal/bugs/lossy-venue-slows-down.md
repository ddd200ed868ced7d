# Under loss a venue's live link slowed down, and saving took its place

**Found by** the run on 255 machines, where a lossy venue's output rose 2.6-fold beside 1.8 million missed packets, and traced by a model-run review.

**Cause.** A lossy path's capacity made up for 70% of its loss. Above 21% of loss that rate shrinks at every step, until the link delivers less than its feed. From 1.5 s of lag on, two archives then fetched every packet too.

**Fix.** A publisher's or ingest's link makes up for all of its loss while it delivers less than 1.25 times its feeds. A healthy policed link never meets that rule.

`lossy-venue` missed 13,005 of 803,544 packets in six seeds, and now misses none.

**What failed.** The same rule on the backbone, where it takes the rate from the other gateways that share a narrow path. Two of four seeds of `flapping-gateway-on-narrow-paths` failed with it, and one without.

Letting fetches wait for a late live path when there is no backlog. Behind a policer at 0.8 times the feed, one seed lost 6,377 packets in place of 7,379. But the full-size `final-match` then saved later than 5 s. A [second attempt](late-path-syncs-slow-saving.md) saved after 19 to 21 s: packets that wait become backlog, which a late live path pauses.

**Cost.** Behind a policer below 1.25 times its feeds, a live link sends up to 2.2 times the policer's rate, in place of 1.3 (calculated).

**Tests.** `regressions/lossy-venue.toml`. `FetchesWaitForALateLivePathBeforeThereIsABacklog` is an expected failure.

**Afterwards.** See [backlog-throttled-after-archive-outage.md](backlog-throttled-after-archive-outage.md) for the slow backlog that remained.
