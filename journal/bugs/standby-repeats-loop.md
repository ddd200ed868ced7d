# A standby with a later copy repeated a pass of a loop

**Found by** the independent client test (model-run). 0.2.0 has it only with clips that are shorter than its history.

**Symptom.** With a slate of 5 or 10 s and a copy that was 0.5 s later, a takeover aired one period twice. The encoder's stop caused such a takeover.

**Cause.** The copy did not have the newest checkpoint yet, but its previous pass did. So a lag counted as a lead of the period less that lag.

**Fix.** Two matches that have another order in each input are of different passes. The standby then takes the one nearest to the offset that it measured
before the active publisher reported a loop, or else nearest to zero.

Ignoring matches beyond half of the reported period was rejected: a few recurring datagrams in a live stream would make a later copy count as another stream.

**Tests.** `LoopedCopyTest`, `StandbyTest.KeepsALeadOfOverHalfOfALaterLoop`.

**Limit.** For a standby that starts during the loop, inputs that differ by over half of the period are identical to ones that differ by less. It repeats or omits one pass.
