# An ingest kept a narrow uplink full for a gateway that it had lost

**Found by** the simulations that followed [the takeovers on a narrow uplink](takeovers-on-narrow-uplink.md) (model-run).

**How it showed.** On a venue uplink with 1.5 times the feed's rate, a cut between the gateways and one ingest cost packets with 29 of 40 seeds.

**Cause.** The gateway moved to the other ingest, but its cancellation could not reach the first. That one pulled on until the pull timeout of 3 s, so the uplink carried two copies.

**Fix.** An ingest counts no demand of a peer whose report is overdue by a fifth of the delay. The stream stays, and the next report restores the demand. None of the same 40 seeds fails.

**Test.** The regression `ingest-change-on-narrow-uplink`.

**Cost.** After a longer cut of all venue links, the ingest first fetches the backlog from the publisher.
