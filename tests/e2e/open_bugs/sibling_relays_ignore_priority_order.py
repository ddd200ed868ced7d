"""No feed of priority 9 may stay suspended while one of priority 0 is served.

A reload limits each of two ingests to two of eight feeds. `amend` then gives priority 9 to the subscribers of four
feeds of one ingest. With --control, the edges are limited, and the four newest subscribers get priority 9.
"""

import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result

prefix = "edge" if IS_CONTROL else "ingest"
cluster = Cluster(8, 2)
cluster.start_feeds()
subscribers = [cluster.start_subscriber(f"site-b{feed}", [feed]) for feed in range(8)]
time.sleep(4)
cluster.reload_nodes({prefix: "uplink_mbps = 5.6"})
time.sleep(15)
node_feeds = max((cluster.fetch_json(name, "/status")["feeds"] for name in cluster.select_hosts(prefix)), key=len)
for feed in range(4, 8) if IS_CONTROL else [int(feed["name"].split("-")[1]) for feed in node_feeds[-4:]]:
    cluster.run_operator_command("amend", subscribers[feed].name, "--priority", 9)
    subscribers[feed].priority = 9
time.sleep(24)
period = (time.time() - 10.5, time.time() - 0.5)
missed_shares = {0: [], 9: []}
for subscriber in subscribers:
    share = cluster.count_missed_packets(subscriber, *period) / len(cluster.list_owed_indexes(subscriber, *period))
    missed_shares[subscriber.priority].append(round(share, 2))
exit_with_result(
    "missed shares in the last 10 s, by priority", missed_shares, max(missed_shares[9]) - min(missed_shares[0]) < 0.5
)
