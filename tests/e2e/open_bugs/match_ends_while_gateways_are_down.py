"""Every packet of a match that ends while the gateways are down is in a gap, also if no ingest has pulled its end.

With --control, the ingests do not restart, so one of them knows the epoch.
"""

import signal
import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

cluster = Cluster(1, 1, [*NODES, "archive-a", "archive-b"])
(publisher,) = cluster.start_feeds()
subscriber = cluster.start_subscriber("site-b0", [0])
subscriber.wait_for_event("started")
gateways, ingests = cluster.select_hosts("gateway-a"), [] if IS_CONTROL else cluster.select_hosts("ingest")
for name in gateways + ingests:
    cluster.processes[name].stop(signal.SIGKILL)
for name in ingests:
    cluster.start_node(name)
time.sleep(3)
publisher.stop()
for name in gateways:
    cluster.start_node(name)
deadline = time.monotonic() + 15
published_count = int(publisher.read_log().rpartition("published ")[2].split()[0])


def get_reported_end():
    return max((gap["last_sequence"] + 1 for gap in subscriber.read_events("gap")), default=0)


while get_reported_end() < published_count and time.monotonic() < deadline:
    time.sleep(0.1)
counts = published_count, get_reported_end()
exit_with_result("published packets, and the end of the last gap", counts, counts[0] == counts[1])
