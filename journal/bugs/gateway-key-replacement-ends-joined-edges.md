# New keys of the gateways ended joined edges

**Found by** a model-run tester. The token had expired, and the keys were replaced by the guide.

**Cause.** A receipt is a signature under the gateway's current key, and no gateway stored who had joined.

**Fix.** A gateway appends each edge that it accepts to `FILE.joined`. Accepting receipts of its former keys was
rejected, because a replaced key may be in other hands. An edge that has receipts exits for the expiry only if every
gateway says so.

**Test.** `EdgesOutlastTheExpiryAndNewKeysOfAllGateways`, `AnEdgeWithReceiptsWaitsForTheGatewayThatKnowsIt`,
`EnrollmentFile.*`.

**Cost.** One more state file, with a line for each of the last 65,536 edges.
