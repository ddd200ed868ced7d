# A relay that rejected a reload caused the loss of an added feed's start

**Found by** the independent check of the fixes (model-run).

**Symptom.** One edit adds a feed and changes `workers` of one of the venue region's two gateways, which rejects the reload. A subscriber in another region, started 3, 4 or 12 s before
the publisher, missed the first 2 to 8 s without a gap event. That happened in 8 of 24 runs. An ingest that lacked the feed had the same effect.

**Cause.** A relay ignored requests for a feed that its configuration lacked. Without an offer it counted as an untested source with supply, which is better than the ingest of a feed that is
off air. Its sibling moved there when its search paused, and a paused search leaves only a source without supply. The pauses last two to eight delays.

**Fix.** The relay answers such a request with an offer of no supply. The receiver treats that link as idle, or it would count the idle probe interval as a failure.

**Tests.** `tests/node/added_feed_test.cpp`.

**Limits.** Link state does not show which feeds a gateway has, so a damped node, which follows link state alone, can still choose that relay.
