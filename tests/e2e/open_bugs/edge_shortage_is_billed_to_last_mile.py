"""No gap may be billed to a holder's last mile while only the edges lack bandwidth.

The uplinks of three edges fall to 6 Mbit/s each for 25 s, under 18 subscriptions of 1.5 Mbit/s. With --control, the
edges are cut off from the gateways for 5 s instead.
"""

import collections
import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

cluster = Cluster(4, 1.5, [*NODES, "edge-b3", "archive-a", "archive-b"], {"edge": "uplink_mbps = 30"})
cluster.start_feeds()
for index in range(18):
    cluster.start_subscriber(f"site-b{index}", [index % 4])
time.sleep(5)
edges, gateways = cluster.select_hosts("edge"), cluster.select_hosts("gateway")
if IS_CONTROL:
    cluster.set_loss(edges, gateways, 1)
    time.sleep(5)
    cluster.set_loss(edges, gateways, 0)
else:
    for name in edges:
        cluster.limit_uplink(name, 6)
    time.sleep(25)
    for name in edges:
        cluster.limit_uplink(name, 0)
time.sleep(8)
causes = collections.Counter(gap["cause"] for gap in cluster.fetch_report()["gaps"])
exit_with_result("gaps by cause", dict(causes), "last_mile" not in causes)
