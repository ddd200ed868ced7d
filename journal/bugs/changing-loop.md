# Gateways stayed in a loop that kept changing

**Found by** simulations with further seeds, and by reading their traces (model-run).

**How it showed.** `flapping-gateway-on-narrow-paths` missed packets with 2 of 30 seeds, and with none after this change and [another](backlog-overflows-last-mile.md).

**Cause.** The offers of a loop whose members keep moving stay untested, and an untested source was no fault. A gateway that may not search also forgot that an upstream
pulled from it as soon as it left that one, and returned to it.

**Fix.** A late feed searches once its source has been untested for a third of the delay. A gateway that may not search keeps querying the upstreams that it skips for a loop.

**Tests.** `LateSearchTest.AChainThatStaysUntestedIsLeftForATestedOne` and `AGatewayThatMayNotSearchPassesTwoSiblingsThatPullFromIt`.
