# The budgets for gateways and slow feeds refused requests that fit

**Found by** a model-run tester of those two changes. All three are regressions, and take no fault.

| How it showed | Cause | Fix | Script in `open_bugs/` |
|---|---|---|---|
| With one subscription of 0.01 Mbit/s, an empty region queued a request of 2.75 Mbit/s for good | The number of subscriptions was scaled with the load, so the request counted as 276, each with its messages | Unreported load counts in subscriptions of at least the request's size | `slow_feed_blocks_fast_feed` |
| After 24 holders had taken one feed, the only request for another was refused | Placement opened copies just to balance the edges, until the gateways' budget was gone | While such a copy would take the room of a feed that is not carried yet, the carriers are tried first | `copies_exhaust_gateway_budget` |
| A request that lacked only a further copy was queued, and kept all lower priorities out | Every carried feed counted as having room upstream | It is refused | `copy_request_blocks_queue` |

All three scripts fail before the fixes, and pass with them.

**Cost.** Where the gateways' `uplink_mbps` does not cover all declared feeds, the edges are less evenly loaded.
