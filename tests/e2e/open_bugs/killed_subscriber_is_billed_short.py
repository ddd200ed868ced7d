"""The report must have every packet that a subscriber has released, also if it is killed.

With --control, it gets SIGTERM.
"""

import signal
import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

cluster = Cluster(1, 2, [*NODES, "archive-a", "archive-b"])
cluster.start_feeds()
subscriber = cluster.start_subscriber("site-b0", [0])
subscriber.wait_for_event("started")
time.sleep(3.5)
subscriber.stop(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
time.sleep(6)
counts = len(cluster.read_released_indexes(subscriber)), cluster.fetch_report()["clients"][0]["released_packets"]
exit_with_result("released and billed packets", counts, counts[0] == counts[1])
