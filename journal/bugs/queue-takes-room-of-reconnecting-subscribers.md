# The queue took the room of subscribers that were reconnecting

- **Found by:** the independent admission test (model-run).
- **How it showed:** after 8 s without any edge, or after the revocation of a gateway, queued newcomers were admitted and existing subscribers got nothing.
- **Cause:** a gateway held a failed edge's load back for 3 s from the failure, although nobody can fail over while no edge is up. An edge freed a claim at
  once when it closed a connection for which a revoked gateway had vouched.
- **Fix:** when the first edge returns, the load from before the outage is reserved for 5 s. A claim whose connection the edge closes for its issuer keeps its
  share for one lease.
- **Tests:** `Shortage.OutageOfAllEdgesGivesTheQueueNothing`, `Shortage.RevocationOfAGatewayGivesTheQueueNothing`.
- **Cost:** in a nearly full region, newcomers wait up to 5 s and 8 s longer after these events.
