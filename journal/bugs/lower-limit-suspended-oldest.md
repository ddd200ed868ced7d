# After a failover, a lower limit suspended the oldest subscription

**Found by** a model-run tester.

**How it showed.** The edge of a holder's older subscription restarted, and `amend --max-subscriptions 1` then suspended that one.

**Cause.** The ledger ranks by the start of a claim, so that a subscription that returns after it was replaced ranks last. A failover renews that
start.

**Fix.** When the limit of a running subscription falls, its claims take its admission time. Always ranking by admission would let a returning
subscription displace its replacement after a gateway's restart.

**Tests.** `ALowerLimitSuspendsTheNewestSubscriptionAfterAFailoverOfTheOldest`.

**Cost.** None. A gateway that starts just as the limit falls still ranks by the claims.
