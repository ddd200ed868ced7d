"""Suspended feeds must resume within two delays once the relays have room for them.

Eight feeds of 2 Mbit/s have subscribers of priority 0 to 7. A reload limits each ingest to two feeds. The matches of
the served feeds then end in order, and their subscribers wait for the next match. Four feeds fit, and three suffice
for a pass. With --control, those subscribers leave too.
"""

import time

from emulated_cluster import IS_CONTROL, MAX_STALL_PACKETS, Cluster, exit_with_result

cluster = Cluster(8, 2)
publishers = cluster.start_feeds()
subscribers = [cluster.start_subscriber(f"site-b{feed}", [feed], priority=feed) for feed in range(8)]
time.sleep(4)
cluster.reload_nodes({"ingest": "uplink_mbps = 5.6"})
time.sleep(13)
suspended_subscribers, ending_processes = [], []
for publisher, subscriber in zip(publishers, subscribers):
    if cluster.count_missed_packets(subscriber, time.time() - 1.5, time.time() - 0.5) > MAX_STALL_PACKETS:
        suspended_subscribers.append(subscriber)
    else:
        ending_processes += [publisher, subscriber] if IS_CONTROL else [publisher]
if not suspended_subscribers or not ending_processes:
    raise RuntimeError(f"{len(suspended_subscribers)} of 8 feeds are suspended, expected 1 to 7")
for process in ending_processes:
    process.popen.terminate()
for process in ending_processes:
    process.popen.wait(20)
time.sleep(20)
period = (time.time() - 8, time.time() - 0.5)
counts = [cluster.count_missed_packets(subscriber, *period) for subscriber in suspended_subscribers]
exit_with_result(
    "missed packets of the suspended feeds from 12 s after the matches' end",
    counts,
    sum(count <= MAX_STALL_PACKETS for count in counts) >= min(3, len(counts)),
)
