"""A gateway must admit queued requests of one priority in the order of their arrival.

A full region gets eight requests, which alternate between its two gateways. Then six subscribers leave, 1.6 s apart.
With --control, all requests reach the same gateway.
"""

import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result

cluster = Cluster(1, 30, node_options={"edge": "uplink_mbps = 340"})
cluster.start_feeds(bitrate_share=0.02)
subscribers = [cluster.start_subscriber(f"site-b{index}", [0]) for index in range(9)]
time.sleep(2)
queues = {"gateway-b1": [], "gateway-b2": []}
for index in range(8):
    gateway, other_gateway = sorted(queues, reverse=index % 2 == 1 and not IS_CONTROL)
    name = f"site-bq{index}"
    cluster.add_host(name)
    cluster.set_loss([name], [other_gateway], 1)
    queues[gateway].append(cluster.start_subscriber(name, [0], awaited_event="queued"))
    time.sleep(0.2)
for subscriber in subscribers[:6]:
    subscriber.stop()
    time.sleep(1.6)
time.sleep(1)
positions = {}
for gateway, queue in queues.items():
    if any(subscriber.read_events("refused") for subscriber in queue):
        raise RuntimeError(f"a request timed out in the queue of {gateway}")
    event_lists = [subscriber.read_events("accepted") for subscriber in queue]
    acceptances = sorted((events[0]["time"], index) for index, events in enumerate(event_lists) if events)
    positions[gateway] = [index for _, index in acceptances]
exit_with_result(
    "positions of arrival, in the order of acceptance",
    positions,
    all(order == list(range(len(order))) for order in positions.values()),
)
