"""An outage of all gateways must not suspend subscriptions that fitted on their edges before it.

Eight subscriptions fill two edges to 78% after the third has crashed. The edges then lose all gateways three times.
With --control, the third edge keeps running.
"""

import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

cluster = Cluster(2, 0.3, [*NODES, "edge-b3"], {"edge": "uplink_mbps = 1.53"})
cluster.start_feeds()
subscribers = [cluster.start_subscriber(f"site-b{index}", [index % 2]) for index in range(8)]
time.sleep(3)
if not IS_CONTROL:
    cluster.processes["edge-b3"].popen.kill()
time.sleep(3)
for duration_s in (3, 3.5, 4):
    for loss, wait_s in ((1, duration_s), (0, 5)):
        cluster.set_loss(cluster.select_hosts("edge"), cluster.select_hosts("gateway"), loss)
        time.sleep(wait_s)
reasons = [event["reason"] for subscriber in subscribers for event in subscriber.read_events("suspended")]
exit_with_result("reasons of suspensions", reasons, not reasons)
