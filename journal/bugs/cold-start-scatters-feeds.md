# A cold start at full load scatters the feeds over the edges

**Open.** Found by [a run on separate machines](../sixteen-venues-on-machines.md#the-second-run-did-not-follow-the-plan), whose nodes and 15,000 requests began at once.

**Invariant.** An edge takes a feed that other edges already carry only while those lack room or a fault requires it.

**Observed.** The edges' input was 24 to 25 Gbit/s, twice that of a surge over 30 s. The copies filled the gateways' links and never merged.

**Suspected cause, not traced.** Placement prefers edges that carry the feed. While no edge has reported a feed yet, that preference has no effect, and nothing moves admitted subscriptions afterwards.

**Next.** Reproduce it in the simulator with all requests at time 0 and limited gateway links, on `9fda80bf` too. No test exists yet.
