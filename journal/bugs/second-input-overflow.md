# A second overflow of the input started no epoch

**Found by** reading the fix of [bug-takeover-hides-input-overflow.md](takeover-hides-input-overflow.md).

**Symptom.** Within a delay and a second of an earlier change of the epoch, subscribers took an overflow for a silent encoder.

**Cause.** Ingests permitted two epochs of a publisher, and the previous one was still being repaired.

**Fix.** A request names up to five epochs, so that a restarted ingest gets all of them too. Ingests still accept one change a second, or two after a pause,
and the publisher keeps to the same `EpochLimiter`.

**Test.** `InputOverflowTest`.

**Limit.** Overflows that recur more often than that start an epoch only once a second (`OverflowsThatRecurWithinASecond*`, expected to fail). All are counted in `discarded_packets`.
