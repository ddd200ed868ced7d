# A replaced subscriber could evict its replacement

**Found by** the independent check of the rights fixes, as a lead (model-run). A unit test confirmed it.

**How it showed.** A grant with `--max-subscriptions 1` had a subscriber that was cut off, and its replacement. After a restart of all edges the first reconnected
sooner, and the replacement was suspended with `subscription_limit`.

**Cause.** The audit ranked subscriptions by the start of their claims, which every failover resets.

**Fix.** At each admission, the coordinator marks the holder's subscriptions that do not count towards the limit. The latest mark yields first, unless its claim is older than the mark.

**Test.** `SubscriptionLimit.ReplacedSubscriberThatReturnsFirst…`.

**Limits.** A gateway that has started since has no marks, and ranks by the claims.
