"""After an outage of 8 s, the backlog must be saved within 7 s.

Two of three archives are killed and restarted, up to five times. No link has a rate limit, and the backbone loses 3%.
With --control, only one archive is killed.
"""

import signal
import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

FEED_COUNT, ROUND_COUNT, OUTAGE_S, MAX_SAVE_S = 6, 5, 8, 7
FAILED_ARCHIVES = ["archive-a"] if IS_CONTROL else ["archive-a", "archive-b"]


def count_unsaved_feeds(sent_counts):
    return sum(process.count_contiguous_saved_packets() < count for process, count in zip(publishers, sent_counts))


relays = [name for name in NODES if not name.startswith("edge")] + ["gateway-c1", "gateway-c2", "edge-c1"]
cluster = Cluster(FEED_COUNT, 1, [*relays, "archive-a", "archive-b", "archive-c"])
cluster.set_loss(cluster.select_hosts("gateway-a"), cluster.select_hosts("gateway-b", "gateway-c"), 0.03)
publishers = cluster.start_feeds()
cluster.start_subscriber("site-c1", range(FEED_COUNT))
time.sleep(3)
for _ in range(ROUND_COUNT):
    time.sleep(3)
    for name in FAILED_ARCHIVES:
        cluster.processes[name].stop(signal.SIGKILL)
    time.sleep(OUTAGE_S)
    for name in FAILED_ARCHIVES:
        cluster.start_node(name)
    deadline = time.monotonic() + MAX_SAVE_S
    sent_counts = [len(cluster.read_sent_packets(feed)) for feed in range(FEED_COUNT)]
    while (unsaved_count := count_unsaved_feeds(sent_counts)) and time.monotonic() < deadline:
        time.sleep(0.2)
    if unsaved_count:
        break
exit_with_result(f"feeds with an unsaved backlog after {MAX_SAVE_S} s", unsaved_count, unsaved_count == 0)
