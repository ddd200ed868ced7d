# After a reboot of the publisher's host, a deletion erased later packets

**Found by** reading. It was a regression of [applying deletions to known epochs](deletion-skips-spool-of-previous-release.md).

**Symptom.** An epoch whose clock was 8 s behind had reached the archives only over the live path. It was cut off, went on after `delete --all`, and its host rebooted. All 400 later packets were erased.

**Cause.** Without an offer, the archives' time of the command stood in for the epoch's.

**Fix.** A live packet is stamped before it arrives, so each archive stores that bound of the epoch's clock, and uses it if no offer ever has one. Without any bound, as for a spool of 0.2.0,
the order ends 10 s before the command, which is the largest error that nodes accept. `delete` then warns, and does not print "deleted". A `--to` in the past, or both times, still select by timestamps.

**Tests.** `DeletionClocks.AKnownEpoch*`.

**Cost.** Manifest version 6. The last 10 s of such a spool need a second `delete`.
