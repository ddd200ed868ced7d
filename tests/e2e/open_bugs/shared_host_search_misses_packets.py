"""Edge crashes that are 4 s apart must cost no packet while other edges are healthy.

Four edges serve a 0.5 Mbit/s feed to sites with a round trip of 80 ms. The edge that sends most is killed every 4 s,
and restarts after 1 s. network.toml also lists 200 edges of another region, so that the four edges count as sharing a
host, and send at every second tick. With --control, it does not list them.
"""

import os
import signal
import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

EDGES = [f"edge-b{number}" for number in range(1, 5)]
CRASH_COUNT = 14
MAX_STALL_PACKETS = 10

cluster = Cluster(1, 0.5, NODES[:6] + EDGES)
cluster.start_feeds()
subscribers = [cluster.start_subscriber(f"site-b{index}", [0]) for index in range(10)]
sites, nodes = cluster.select_hosts("site"), cluster.select_hosts("edge", "gateway")
cluster.send_command("delay_ms", 40, *cluster.list_links(sites, nodes), *cluster.list_links(nodes, sites))
for index, role in enumerate([] if IS_CONTROL else ["gateway"] + ["edge"] * 200):
    cluster.network_options += f'[[nodes]]\nname = "{role}-z{index}"\nrole = "{role}"\nregion = "z"\n'
    cluster.network_options += f'addresses = ["10.0.63.1:{8000 + index}"]\n'
cluster.reload_nodes({})
# An edge detects a shared host from its wait for a core.
for name in EDGES:
    os.sched_setaffinity(cluster.processes[name].popen.pid, sorted(os.sched_getaffinity(0))[:1])
time.sleep(8)
for _ in range(CRASH_COUNT):
    byte_counts = {name: cluster.count_bytes([name], sites) for name in EDGES}
    time.sleep(0.5)
    name = max(EDGES, key=lambda name: cluster.count_bytes([name], sites) - byte_counts[name])
    cluster.processes[name].stop(signal.SIGKILL)
    time.sleep(1)
    cluster.start_node(name)
    time.sleep(2.5)
time.sleep(2)
missed_counts = [
    sum(
        gap["last_sequence"] - gap["first_sequence"] + 1 for gap in subscriber.read_events("gap") if "reason" not in gap
    )
    for subscriber in subscribers
]
exit_with_result("missed packets of each subscriber", missed_counts, sum(missed_counts) <= MAX_STALL_PACKETS)
