# A failover waited when it had no time, and two gateways hedged over one venue link

**Found by** running the regression scenarios with new seeds (model-run).

**How it showed.** `join-behind-restarted-gateway.toml` missed packets with 11 of 103 seeds, and `choked-ingest.toml` with 14 of 143.

**Cause.** A node whose source had no supply waited a quarter of a failure timeout before each move, at every hop, even with two round trips of margin left. Each relay then held the late packets for its next tick. And a gateway that
copied a late feed from its sibling hedged at the other ingest, as the sibling did, which overflowed a venue link with room for 1.4 copies.

**Fix.** No wait below three round trips of the next chain: 3 of 103 seeds fail. A relay with spare CPU time also forwards a packet that fills a hole at once if it is within three ticks of its slot: 2 of 103. Only the gateway that pulls from the venue hedges there: 10 of 143 fail.
Ending hedges whose link queues changed nothing, and treating the venue link as narrow for all its feeds together tripled the failures.

A subscriber that joined at a flapping edge also waited up to half a delay to dial its standby, while its margin ran out. It now dials at once below a quarter of the delay.

**Tests.** Both scenarios, with the seeds of `ctest -L scenarios`, and seed 33 of `RandomSeedTest`.

**Still open.** The remaining seeds.
