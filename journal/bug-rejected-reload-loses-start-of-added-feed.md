# A gateway that rejected a reload causes the loss of an added feed's start (open)

**Found by** the independent check of the fixes (model-run).

**Symptom.** One edit adds a feed and changes `workers` of one of the venue region's two gateways, which rejects the reload. A subscriber in another region, started 3, 4 or 12 s before
the publisher, misses the first 2 to 8 s without a gap event. That happened in 8 of 24 runs (4 of 4 with 3 s), and in 0 of 10 in which every node reloaded. One similar run released 1 of 402 packets.

**Still open,** without a test. The cause has not been traced. The subscriber's gateway may wait at the upstream that lacks the feed. Restart a gateway that has rejected a reload.
