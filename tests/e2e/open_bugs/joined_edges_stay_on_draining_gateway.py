"""In a rolling restart of the gateways, 3 s apart, each drain must move the joined edges before its timeout.

With --control, network.toml lists the edges.
"""

import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result

EDGES = ["edge-b2", "edge-b3", "edge-b4", "edge-b5"]
NODES = ["ingest-a1", "gateway-a1", "gateway-b1", "gateway-b2", "edge-b1", *(EDGES if IS_CONTROL else [])]

cluster = Cluster(1, 5, NODES, {"edge": "uplink_mbps = 25"})
cluster.start_nodes()
if not IS_CONTROL:
    cluster.start_joined_edges(EDGES)
cluster.start_feeds(bitrate_share=0.2)
for index in range(10):
    cluster.start_subscriber(f"site-b{index}", [0])
time.sleep(3)
for name in ["gateway-b1", "gateway-b2"] * 3:
    cluster.processes[name].stop()
    if has_timed_out := "peers still pull" in cluster.processes[name].read_log():
        break
    time.sleep(1)
    cluster.start_node(name)
    time.sleep(3)
exit_with_result("a drain has timed out", has_timed_out, not has_timed_out)
