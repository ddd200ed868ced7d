"""An `amend` with relative times must add its window, also if the same words once reached no node.

The first command runs before the nodes start, and the second after its window has ended. With --control, the nodes run
during the first command.
"""

import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result

AMEND = ["amend", "site-b0", "--add-window", "--feeds", "feed-0", "--not-before", "now", "--expires", "now+8s"]

cluster = Cluster(1, 1)
if IS_CONTROL:
    cluster.start_nodes()
cluster.grant_holder("site-b0", "--expires", "now+5s")
cluster.run_operator_command(*AMEND)
if not IS_CONTROL:
    cluster.start_nodes()
time.sleep(10)
cluster.run_operator_command(*AMEND)
status = cluster.run_feedrelay("feeds", "--profile", cluster.get_profile_path("site-b0"), check=False)
exit_with_result("exit status of `feeds` in the second window", status, status == 0)
