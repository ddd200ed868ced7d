# Payloads were released twice when the standby restarted with both ingests

**Found by** the independent core test (model-run), in 4 of 7 restarts at a delay of 0.3 s.

**Cause.** The restarted ingests knew of no publisher, and accepted the restarted one. The active publisher redialled within 0.7 s, which did not count
as an outage. It displaced the other one and resumed its epoch, which subscribers had left.

**Fix.** The ingests [get their views back](restart-with-ingests-loses-standby-input.md) from the gateways, so the restarted publisher becomes the standby.
In case no gateway has a view, an interruption longer than the delay, and than 0.4 s, also counts as an outage. The publisher that is heard then keeps the feed.

Letting the returning publisher continue in a new epoch did not help, and repeated payloads at delays of 0.5 and 0.6 s too.

**Test.** `StandbyRestartTest`, `GatewayRestartTest`.

**Cost.** At delays under 0.7 s, a second publisher that reaches restarted ingests first keeps the feed after a shorter outage than before.
