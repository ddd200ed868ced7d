"""One gateway has missed the reload that added a feed. A restart of the other must not end that feed on joined edges.

With --control, network.toml lists the edges.
"""

import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result

EDGES = ["edge-b2", "edge-b3"]
NODES = ["ingest-a1", "gateway-a1", "gateway-b1", "gateway-b2", "edge-b1", *(EDGES if IS_CONTROL else [])]

cluster = Cluster(1, 1, NODES, {"edge-b1": "draining = true"})
cluster.start_nodes()
if not IS_CONTROL:
    cluster.start_joined_edges(EDGES)
cluster.processes["edge-b1"].stop()
cluster.feed_count += 1
cluster.reload_nodes({}, [name for name in NODES if name != "gateway-b2"])
time.sleep(3)
cluster.start_feeds()
subscriber = cluster.start_subscriber("site-b0", [1])
subscriber.wait_for_event("started")
cluster.processes["gateway-b1"].stop()
time.sleep(4)
cluster.start_node("gateway-b1")
time.sleep(10)
previous_count = len(cluster.read_released_indexes(subscriber))
time.sleep(3)
count = len(cluster.read_released_indexes(subscriber)) - previous_count
exit_with_result("packets from 10 to 13 s after the gateway's return", count, count > 0)
