# The first request of a queue was sent to its back

**Found by** the independent test of admission (model-run).

**How it showed.** With a queue at both gateways of a full region, later requests were accepted before the first one.

**Cause.** Both gateways send their first request to the room that has become free, and the coordinator grants one. The other returned as a new request, and after a backoff that doubled each time.

**Fix.** The directory keeps the arrival time of a request that has left its queue for an edge. The subscriber's backoff starts again whenever it is queued as `region_full`.

**Test.** `QueueOrder.ARequestThatItsEdgeDeniesKeepsItsPosition`. Without the change to the backoff, one of its five seeds still fails.

**Cost.** Such a request times out 20 s after its first arrival.
