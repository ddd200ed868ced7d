# Final time off air became a gap

**Found by** a model-run tester, in the new rule for [final totals](../final-totals.md). No release had it.

**How it showed.** A match began while its ingests were cut off from the gateways. A report that ended 6 s later was final, without a gap. After the cut, it had 3.4 s of `venue` and 264 missed packets.

**Cause.** The wait for a feed that is off air was final although no node could tell whether a publisher had started.

**Fix.** That time is provisional while all ingests of the venue are unreachable, for 24 hours at most.

**Test.** `TheWaitForAMatchIsProvisionalWhileNoIngestOfItsVenueIsReachable`.

**Cost.** If a venue's ingests are switched off while subscribers wait, the totals from then on are final a day later. A publisher that reaches no ingest leaves no such evidence, so [a later fix](unheard-match-changes-final-totals.md) replaced this one.
