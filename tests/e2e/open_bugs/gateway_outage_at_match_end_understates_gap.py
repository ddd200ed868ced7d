"""The packets that an outage costs at the end of a match must be reported as a gap after the outage.

Both gateways of the venue's region are killed. The publisher, which still reaches both ingests, ends the match in order
8 s later, and the gateways return. With --control, the gateways of the subscriber's region are killed instead.
"""

import signal
import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

cluster = Cluster(1, 1, [*NODES, "archive-a", "archive-b"])
(publisher,) = cluster.start_feeds()
subscriber = cluster.start_subscriber("site-b0", [0])
time.sleep(6)
gateways = cluster.select_hosts("gateway-b" if IS_CONTROL else "gateway-a")
for name in gateways:
    cluster.processes[name].stop(signal.SIGKILL)
time.sleep(8)
if (status := publisher.stop()) != 0:
    raise RuntimeError(f"the publisher exited with status {status}")
time.sleep(2)
for name in gateways:
    cluster.start_node(name)
time.sleep(12)
subscriber.stop()
owed_indexes = range(subscriber.read_events("started")[0]["sequence"], publisher.count_contiguous_saved_packets())
missed_count = len(set(owed_indexes) - cluster.read_released_indexes(subscriber))
gap_count = sum(gap["last_sequence"] - gap["first_sequence"] + 1 for gap in subscriber.read_events("gap"))
exit_with_result("missed packets, and those in `gap` events", (missed_count, gap_count), missed_count == gap_count)
