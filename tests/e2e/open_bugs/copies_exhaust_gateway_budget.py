"""Placement must not spend the gateways' budget on further copies of a feed, and then refuse the other feeds.

Two gateways of 1.5 Mbit/s have a budget of 1.2 Mbit/s, and the four feeds need 1 Mbit/s. Four edges have no limit. 24
holders request feed-0, and then one holder requests each other feed. With --control, one holder requests feed-0.
"""

import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

cluster = Cluster(4, 0.25, [*NODES, "edge-b3", "edge-b4"], {"gateway-b": "uplink_mbps = 1.5"})
cluster.start_feeds()
for index in range(1 if IS_CONTROL else 24):
    cluster.start_subscriber(f"site-b0{index}", [0])
time.sleep(3)
subscribers = [cluster.start_subscriber(f"site-b{feed}", [feed], awaited_event=None) for feed in range(1, 4)]
time.sleep(12)
reasons = {
    subscriber.name: [event["reason"] for event in subscriber.read_events("refused")]
    for subscriber in subscribers
    if not subscriber.read_events("accepted")
}
exit_with_result("holders that were never accepted", reasons, not reasons)
