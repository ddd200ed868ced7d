"""If edges lose their gateways and the others have no room, the lowest ranks must be suspended, with an event.

Ten subscriptions of 2 Mbit/s fill the budget of three edges, and four have priority 9. The two busiest edges are cut
off from the gateways, and still reach the subscribers. With --control, they are cut off from the subscribers too.
"""

import time

from emulated_cluster import IS_CONTROL, MAX_STALL_PACKETS, NODES, Cluster, exit_with_result

cluster = Cluster(2, 2, [*NODES, "edge-b3"], {"edge": "uplink_mbps = 13.4"})
cluster.start_feeds()
for index in range(10):
    cluster.start_subscriber(f"site-b{index}", [index % 2], priority=9 if index >= 6 else 0)
time.sleep(4)
sites = cluster.select_hosts("site")
busiest_edges = sorted(cluster.select_hosts("edge"), key=lambda edge: cluster.count_bytes([edge], sites))[1:]
start_time = time.time()
cluster.set_loss(busiest_edges, cluster.select_hosts("gateway") + (sites if IS_CONTROL else []), 1)
time.sleep(28)
counts = cluster.count_unannounced_misses(start_time + 8, time.time() - 0.5)
exit_with_result("missed packets without `suspended`", counts, max(counts.values(), default=0) <= MAX_STALL_PACKETS)
