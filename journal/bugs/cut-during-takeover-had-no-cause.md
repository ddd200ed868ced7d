# A blackout that began during a takeover had the cause `unknown`

**Found by** a model-run tester, in the fix of [a later standby's takeover](later-standby-billed-to-network.md). No release had it.

**How it showed.** The active publisher was killed, and 0.3 s later the edges were cut off from the gateways for 8 s. Of 7 s without packets, 6 s were `unknown`, and all 520 missed packets were in the last second.

**Cause.** The subscriber took an exact join without a gap as proof that nothing had been published. Only the parent's gaps precede the join: the successor's follow it.

**Fix.** The subscriber decides when the signal returns or a packet is released, which all gaps precede. A first attempt used only the release, but a later standby starts silent, which closes the span earlier.

**Tests.** `ABlackoutThatHidesTheStartOfAnExactSuccessorIsTheNetworks`, `TheWaitForAnExactSuccessorThatStartsSilentIsTheVenues`.

**Cost.** None.
