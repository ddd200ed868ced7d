# A deletion before the second takeover from one epoch leaves the successor's copies

**Found by** `ReplayModelTest`, in 1 of 2,900 seeds, once it required the replaced publisher's timestamps to select.

**Symptom.** A publisher is replaced, airs again in the same epoch, and is replaced again. Payloads that it stamped in the range between that cut and the takeover remain, if the successor stamped them outside the range.

**Cause.** The epoch's segment ends at its first cut, so the second successor does not follow it in the chain, and has no `takeover_time`. `CopySearch` then uses only the successor's timestamps.

**Fix.** Each tail has the takeover time of its own successor (`SideRange::takeover_time`), whether or not that one is next in the chain. There is no cost.

**Test.** `ReplayModelDeletion.ErasesTheTailBeforeTheSecondTakeoverFromOneEpoch`.
