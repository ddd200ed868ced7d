"""A subscriber whose link cannot carry its only feed must report `suspended`.

The link falls to 2 Mbit/s under a feed of 4 Mbit/s. With --control, the site has two feeds of 2 Mbit/s instead.
"""

import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result

feed_count = 2 if IS_CONTROL else 1
cluster = Cluster(feed_count, 4 / feed_count)
cluster.start_feeds()
subscriber = cluster.start_subscriber("site-b0", range(feed_count))
time.sleep(5)
cluster.limit_downlink(subscriber.name, 2)
time.sleep(12)
counts = {name: len(subscriber.read_events(name)) for name in ("gap", "suspended")}
exit_with_result("events", counts, counts["suspended"] > 0)
