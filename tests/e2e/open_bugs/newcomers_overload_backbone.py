"""Newcomers must not cost existing subscribers packets.

Four subscribers take four feeds of 3 Mbit/s over two paths with `path_rates_mbps = [10, 10]`. Six newcomers then
request six other feeds. With --control, they request the four feeds that already flow.
"""

import time

from emulated_cluster import IS_CONTROL, MAX_STALL_PACKETS, Cluster, exit_with_result

cluster = Cluster(10, 3, network_options="path_rates_mbps = [10, 10]")
cluster.start_feeds()
subscribers = [cluster.start_subscriber(f"site-b{feed}", [feed]) for feed in range(4)]
time.sleep(8)
start_time = time.time()
time.sleep(3)
if sum(cluster.count_missed_packets(subscriber, start_time, time.time() - 0.5) for subscriber in subscribers) > 100:
    raise RuntimeError("the existing subscribers missed packets before the newcomers' requests")
for index in range(4, 10):
    cluster.start_subscriber(f"site-b{index}", [index % 4 if IS_CONTROL else index], awaited_event=None)
    time.sleep(1)
time.sleep(17)
counts = [cluster.count_missed_packets(subscriber, start_time, time.time() - 0.5) for subscriber in subscribers]
exit_with_result("missed packets of the existing subscribers", counts, max(counts) <= MAX_STALL_PACKETS)
