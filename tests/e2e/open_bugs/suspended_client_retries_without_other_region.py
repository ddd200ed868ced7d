"""A suspended holder's subscriber must exit with status 3, also while the other region's gateways are down.

With --control, those gateways run.
"""

import signal
import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result

cluster = Cluster(1, 1)
cluster.start_nodes()
cluster.grant_holder("site-b0")
cluster.run_operator_command("suspend", "site-b0")
for name in [] if IS_CONTROL else cluster.select_hosts("gateway-a"):
    cluster.processes[name].stop(signal.SIGKILL)
time.sleep(4)
subscriber = cluster.start_subscriber("site-b0", [0], awaited_event=None)
time.sleep(10)
status = subscriber.popen.poll()
exit_with_result("exit status after 10 s", status, status == 3)
