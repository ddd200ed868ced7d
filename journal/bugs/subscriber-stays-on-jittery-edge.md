# A subscriber stayed too long on an edge whose link had heavy jitter

**Found by** the independent core test (model-run).

**How it showed.** The link to the serving edge got up to 1.1 s of jitter per packet, 12 s after the same fault on the other edge had ended. 2 of 24 such faults cost 169 and 192 packets at 3 Mbit/s.

**Cause.** The invariant: a link counts as lossy only for loss that is recent. `LossCheck` lowers its sum once per 24 packets, which takes an idle standby 24 s.
The sum of the earlier fault therefore still stood. Each sample that a query completed showed the link as lossy at that moment, although it had lost nothing for 13 s, so the standby failed whenever it was needed.
Links between relays had the same fault. The first suspect, `may_share_last_mile_fault`, only acted on that rating.

**Fix.** The test starts over when a sample has not been completed in 3 s.

**Tests.** `LossCheckTest.LossThatEndedWhileTheLinkWasIdleDoesNotReturn` and `EdgeFailoverTest.HeavyJitterOnOneEdgeAfterAnotherCostsNoPacket`. About 1 of 20 seeds of the latter failed before, and none of 282 now.

**Cost.** A link that sends fewer than 8 messages a second is never lossy by this test. The history of its last 16 probes still shows heavy loss.
