"""`amend --priority` must not grant a withdrawn feed again.

The operator's network.toml is restored from a node, so it lacks the amendment that withdrew feed-1. The first
`amend --priority` reaches no node, and is repeated as its warning says. With --control, there is no such first attempt.
"""

import shutil
import time

from emulated_cluster import IS_CONTROL, OPERATOR_HOST, Cluster, exit_with_result

cluster = Cluster(2, 0.5, ["ingest-a1", "gateway-a1", "edge-a1"])
cluster.start_feeds()
cluster.grant_profile("site-a0", "--region", "a", "--feeds", "feed-0,feed-1")
node_config_path = shutil.copy(cluster.config_path, cluster.directory / "node-network.toml")
cluster.run_operator_command("amend", "site-a0", "--remove-feeds", "feed-1")
shutil.copy(node_config_path, cluster.config_path)
if not IS_CONTROL:
    cluster.set_loss([OPERATOR_HOST], cluster.node_names, 1)
    cluster.run_operator_command("amend", "site-a0", "--priority", 5)
    cluster.set_loss([OPERATOR_HOST], cluster.node_names, 0)
cluster.run_operator_command("amend", "site-a0", "--priority", 5)
subscriber = cluster.start_subscriber("site-a0", [1], awaited_event=None)
time.sleep(7)
packet_count = len(cluster.read_released_indexes(subscriber))
exit_with_result("released packets of the withdrawn feed", packet_count, packet_count == 0)
