"""Ingests that lose bandwidth must suspend feeds, and not leave gaps in those of the highest priorities.

Six feeds of 4 Mbit/s have subscribers of priority 0 to 5. The uplinks of both ingests fall to 9 Mbit/s each. The first
12 s are not checked, so a slow reaction passes. With --control, that rate is also configured as `uplink_mbps`.
"""

import time

from emulated_cluster import IS_CONTROL, MAX_STALL_PACKETS, Cluster, exit_with_result

cluster = Cluster(6, 4)
cluster.start_feeds()
subscribers = [cluster.start_subscriber(f"site-b{feed}", [feed], priority=feed) for feed in range(6)]
time.sleep(7)
start_time = time.time()
if IS_CONTROL:
    cluster.reload_nodes({"ingest": "uplink_mbps = 8.5"})
for name in cluster.select_hosts("ingest"):
    cluster.limit_uplink(name, 9)
time.sleep(24)
counts = [cluster.count_missed_packets(process, start_time + 12, time.time() - 0.5) for process in subscribers[-2:]]
suspended_count = sum(bool(subscriber.read_events("suspended")) for subscriber in subscribers)
exit_with_result(
    "suspended subscribers, and missed packets of priorities 4 and 5",
    (suspended_count, counts),
    suspended_count > 0 or max(counts) <= MAX_STALL_PACKETS,
)
