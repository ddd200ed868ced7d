# A stale claim at a resumed edge let newcomers exceed the budget

**Found by** seed 4 of `RandomFaultsSpareExistingSubscribersAndKeepTheBudget`, once other standbys had redrawn it: 44 subscriptions were admitted to a budget of 40. It was the only such seed of 400.

**Cause.** When a paused edge resumed, the reported load of a sibling fell by four subscriptions that it was still serving, and rose again 300 ms later. By the code, the resumed edge had granted their outdated requests to move, so the gateway took their current claims for replaced. Four queued requests took that room.

**Fix.** A replaced claim stays in its edge's load until its subscriber gives it up or falls silent. It counts as a departure, so it refuses nobody.

**Test.** That seed.
