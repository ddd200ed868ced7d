"""A request that lacks only the gateways' bandwidth must not keep lower priorities from the room on other edges.

The gateways' budget covers two copies, which feed-0 and feed-1 take on different edges. Priority 1 fills the edge of
feed-0, and requests it once more. Priority 0 then requests feed-1, whose edge has room. With --control, the last
request of priority 1 is left out.
"""

import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

node_options = {"gateway-b": "uplink_mbps = 1.5", "edge": "uplink_mbps = 2"}
cluster = Cluster(2, 0.5, [*NODES, "edge-b3", "edge-b4"], node_options)
cluster.start_feeds()
for index, feed in enumerate([0, 1, 0, 0]):
    cluster.start_subscriber(f"site-b{index}", [feed], priority=1)
    time.sleep(0.5)
if not IS_CONTROL:
    cluster.start_subscriber("site-b4", [0], priority=1, awaited_event=None)
time.sleep(2)
subscriber = cluster.start_subscriber("site-b5", [1], awaited_event=None)
time.sleep(15)
reasons = [event["reason"] for name in ("queued", "refused") for event in subscriber.read_events(name)]
exit_with_result("reasons given to the request for feed-1", reasons, bool(subscriber.read_events("accepted")))
