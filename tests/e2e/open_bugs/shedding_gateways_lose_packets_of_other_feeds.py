"""When gateways suspend feeds, the feeds that they keep must miss nothing.

Ten feeds of 2 Mbit/s have subscribers of priority 0 to 9. A reload sets `uplink_mbps = 6` on both gateways of the
venue's region, which leaves room for four or five feeds. With --control, the edges are limited.
"""

import time

from emulated_cluster import IS_CONTROL, MAX_STALL_PACKETS, Cluster, exit_with_result

cluster = Cluster(10, 2)
cluster.start_feeds()
for feed in range(10):
    cluster.start_subscriber(f"site-b{feed}", [feed], priority=feed)
time.sleep(6)
start_time = time.time()
cluster.reload_nodes({"edge" if IS_CONTROL else "gateway-a": "uplink_mbps = 6"})
time.sleep(16)
counts = cluster.count_unannounced_misses(start_time, time.time() - 0.5)
exit_with_result("missed packets without `suspended`", counts, max(counts.values(), default=0) <= MAX_STALL_PACKETS)
